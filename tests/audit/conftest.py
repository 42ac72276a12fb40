import pytest

from tests.support.audit_record import RecordBuilder


@pytest.fixture
def builder():
    return RecordBuilder()
