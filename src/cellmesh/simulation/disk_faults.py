"""A simulated disk that loses power at a chosen operation."""

from cellmesh.storage.simulated import SimulatedStore
from cellmesh.storage.store import StoreError


class CrashingStore(SimulatedStore):
    """An operation is the read at boot or a sync."""

    def __init__(self) -> None:
        super().__init__()
        self.operation_count = 0
        self._crash_operation_count: int | None = None
        self._is_crash_after_commit = False
        self._is_crash_due = False

    def schedule_crash(self, operation_number: int, is_after_commit: bool) -> None:
        """Fail operation `operation_number` from now, counting from 1, or crash just after it."""
        if operation_number < 1:
            raise ValueError(f"operation_number={operation_number} is less than 1")
        self._crash_operation_count = self.operation_count + operation_number
        self._is_crash_after_commit = is_after_commit

    def cancel_crash(self) -> None:
        self._crash_operation_count = None

    def take_due_crash(self) -> bool:
        """Return whether the chosen operation has completed since the last call."""
        is_due, self._is_crash_due = self._is_crash_due, False
        return is_due

    def open(self) -> dict[str, bytes]:
        self._is_crash_due = False
        self._count_operation()
        return super().open()

    def sync(self) -> None:
        self._count_operation()
        super().sync()

    def _count_operation(self) -> None:
        self.operation_count += 1
        if self.operation_count == self._crash_operation_count:
            if not self._is_crash_after_commit:
                raise StoreError(f"power loss at disk operation {self.operation_count}")
            self._is_crash_due = True
