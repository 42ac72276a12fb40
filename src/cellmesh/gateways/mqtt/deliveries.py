"""Identifies publications that have no ID of their own, so that a redelivery has no effect.

Until it gets the acknowledgement, a broker repeats a publication at each connection, with the
same packet identifier and the DUP flag (MQTT 5.0, 4.4 and 3.3.1.1). It may then reuse that
identifier for another publication with the same payload.
"""

import secrets

from cellmesh.gateways.bridge.bridge import Bridge, compute_identifier
from cellmesh.gateways.bridge.items import Delivery, DeliverySalt
from cellmesh.gateways.mqtt.connection import Publication


class DeliveryLog:
    """It outlasts connections."""

    def __init__(self, bridge: Bridge) -> None:
        self._bridge = bridge
        self._feed = bridge.feed
        if not self._feed.list_items(DeliverySalt):
            self._renew_salt()
        self._stored_salt = self._get_salt()
        self._removed_deliveries: dict[str, Delivery] = {}  # Under `_stored_salt`, by digest.
        bridge.save_state()

    def list_deliveries(self) -> list[Delivery]:
        return self._feed.list_items(Delivery)

    def reset_session(self) -> None:
        """Call if the broker has no session: it then repeats nothing, and reuses identifiers."""
        with self._feed.lock:
            self.remove_deliveries(self.list_deliveries())
            self._renew_salt()
            self._stored_salt = self._get_salt()
            self._bridge.save_state()

    def record_publication(self, publication: Publication) -> tuple[Delivery, bool]:
        """Return its delivery, and whether an earlier call has recorded that. Hold the feed's lock.

        If the disk fails and the gateway is killed, the redelivery gets the same `request_id`,
        because that derives from the stored salt, which changes only when a delivery is removed.
        The broker repeats all its publications before the round trip that precedes a removal.
        """
        if not publication.packet_id:  # QoS 0 is never repeated.
            return Delivery("", secrets.token_hex(16)), False
        digest = compute_identifier(
            str(publication.packet_id), publication.topic, publication.payload
        )
        earlier = self._feed.get_item(Delivery, Delivery(digest, "").key)
        if earlier and publication.is_duplicate:
            return earlier, True
        self._update_stored_salt()
        earlier = earlier or self._removed_deliveries.get(digest)  # Its ID may be from this salt.
        salt = earlier.request_id if earlier else self._stored_salt
        delivery = Delivery(digest, compute_identifier(salt, digest))
        self._feed.set_record(delivery)
        return delivery, False

    def remove_deliveries(self, deliveries: list[Delivery]) -> None:
        """Call once the broker has their acknowledgements."""
        with self._feed.lock:
            self._update_stored_salt()
            for delivery in deliveries:
                if self._feed.get_item(Delivery, delivery.key) == delivery:
                    self._feed.remove_record(delivery)
                    self._removed_deliveries[delivery.digest] = delivery
                    self._renew_salt()

    def _update_stored_salt(self) -> None:
        if not self._feed.store.is_buffered(DeliverySalt("").key):
            self._stored_salt = self._get_salt()
            self._removed_deliveries.clear()

    def _get_salt(self) -> str:
        return self._feed.list_items(DeliverySalt)[0].value

    def _renew_salt(self) -> None:
        self._feed.set_record(DeliverySalt(secrets.token_hex(16)))
