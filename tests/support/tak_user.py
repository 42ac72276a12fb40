"""A TAK user on a TCP stream. It sends events in ATAK's forms, and parses with taky's model."""

import contextlib
import socket
import threading
import uuid
from datetime import UTC, datetime, timedelta
from xml.sax.saxutils import escape, quoteattr

from lxml import etree
from taky.cot.models import Event, GeoChat

from tests.support.live_mesh import TIMEOUT_S

BROADCAST_ROOM = "All Chat Rooms"


def format_event(uid, event_type, detail, position=(0, 0), how="h-g-i-g-o"):
    now = datetime.now(UTC)
    start, stale = (f"{each:%Y-%m-%dT%H:%M:%S.%f}Z" for each in (now, now + timedelta(minutes=5)))
    return (
        f'<?xml version="1.0" encoding="UTF-8"?>\n<event version="2.0" uid={quoteattr(uid)} '
        f'type="{event_type}" how="{how}" time="{start}" start="{start}" stale="{stale}">'
        f'<point lat="{position[0]}" lon="{position[1]}" hae="0" ce="9" le="9"/>'
        f"<detail>{detail}</detail></event>"
    )


class TakUser:
    def __init__(self, server, callsign="Dana", sends_receipts=False):
        self._sends_receipts = sends_receipts
        self.callsign = callsign
        self.uid = f"ANDROID-{callsign}"
        self.events = []
        self._link = f'<link uid="{self.uid}" type="a-f-G-U-C" relation="p-p"/>'
        self._condition = threading.Condition()
        self._socket = socket.create_connection(("127.0.0.1", server.port))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=self._read_events, daemon=True).start()
        self.report_position(39.5, -121.5)
        self.wait_for_pong()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        with contextlib.suppress(OSError), self._socket:
            self._socket.shutdown(socket.SHUT_RDWR)

    def send_text(self, text):
        self._socket.sendall(text.encode())

    def wait_for_pong(self):
        start_index = len(self.events)
        self.send_text(format_event(f"{self.uid}-ping", "t-x-c-t", ""))
        self.wait_until(lambda: any(e.etype == "t-x-c-t-r" for e in self.events[start_index:]))

    def report_position(self, *position):
        detail = (
            f'<takv platform="ATAK-CIV"/><contact callsign="{self.callsign}" endpoint="*:-1:stcp"/>'
            '<__group name="Cyan" role="Team Member"/>'
        )
        self.send_text(format_event(self.uid, "a-f-G-U-C", detail, position, "m-g"))

    def send_chat(self, text, room_id=BROADCAST_ROOM, room_name=BROADCAST_ROOM, parent="Root"):
        detail = (
            f'<__chat parent="{parent}" chatroom="{room_name}" id="{room_id}" '
            f'senderCallsign="{self.callsign}"><chatgrp uid0="{self.uid}" uid1="{room_id}"/>'
            f'</__chat>{self._link}<remarks time="2027-01-01T00:00:00Z">{escape(text)}</remarks>'
        )
        event = format_event(f"GeoChat.{self.uid}.{room_id}.{uuid.uuid4()}", "b-t-f", detail)
        self.send_text(event)
        return event

    def send_gateway_chat(self, text):
        contact = self.wait_for_gateway()
        self.send_chat(text, contact.uid, contact.detail.callsign)

    def send_alert(self, *position):
        detail = (
            f'{self._link}<contact callsign="{self.callsign}-Alert"/>'
            f'<emergency type="911 Alert">{self.callsign}</emergency>'
        )
        self.send_text(format_event(f"{self.uid}-9-1-1", "b-a-o-tbl", detail, position))

    def cancel_alert(self):
        detail = f'<emergency cancel="true">{self.callsign}</emergency>'
        self.send_text(format_event(f"{self.uid}-9-1-1", "b-a-o-can", detail))

    def wait_until(self, get_result):
        with self._condition:
            result = self._condition.wait_for(get_result, TIMEOUT_S)
        assert result, self.events
        return result

    def wait_for_event(self, is_match):
        """Return the newest match."""
        return self.wait_until(lambda: next(filter(is_match, reversed(self.events)), None))

    def wait_for_gateway(self):
        return self.wait_for_event(lambda event: find_detail(event, "takv[@platform='cellmesh']"))

    def wait_for_marker(self, callsign, remarks=""):
        return self.wait_for_event(
            lambda event: (
                find_detail(event, "contact").get("callsign") == callsign
                and remarks in get_remarks(event)
            )
        )

    def wait_for_chat(self, text):
        return self.wait_for_event(lambda each: each.etype == "b-t-f" and text in get_remarks(each))

    def wait_for_deletion(self, uid):
        self.wait_for_event(
            lambda event: event.etype == "t-x-d-d" and find_detail(event, "link")["uid"] == uid
        )

    def list_chat_texts(self):
        """Like ATAK, keep one for each message ID, which is the last part of the UID."""
        chats = [event for event in self.events if isinstance(event.detail, GeoChat)]
        return list({each.uid.split(".")[-1]: each.detail.message for each in chats}.values())

    def _read_events(self):
        parser = etree.XMLPullParser(tag="event")
        parser.feed(b"<stream>")
        with contextlib.suppress(OSError):
            while data := self._socket.recv(65536):
                parser.feed(data)
                events = [Event.from_elm(each) for _, each in parser.read_events()]
                for event in events if self._sends_receipts else ():
                    self._send_receipt(find_detail(event, "__chat"))
                with self._condition:
                    self.events += events
                    self._condition.notify_all()

    def _send_receipt(self, chat):
        """ATAK confirms a chat only if it is addressed to its user alone."""
        if chat.get("id") == self.uid:
            detail = (
                f'<__chatreceipt messageId="{chat["messageId"]}"/>{self._link}'
                f"<marti><dest callsign={quoteattr(chat['senderCallsign'])}/></marti>"
            )
            self.send_text(format_event(chat["messageId"], "b-t-f-d", detail, how="m-g"))


def find_detail(event, path):
    """Return the attributes, which are empty if the element is absent."""
    element = event.detail.elm.find(path) if event.detail else None
    return {} if element is None else dict(element.attrib)


def get_remarks(event):
    return event.detail.elm.findtext("remarks", "") if event.detail else ""
