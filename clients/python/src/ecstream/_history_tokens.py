"""The text form of a HistoryToken, which the Java client shares."""

import re

from ecstream.v1.ecstream_pb2 import HistoryToken

_FORMAT = re.compile(r"([0-9]{1,18}):([0-9a-f]{16})")


def format_token(token: HistoryToken) -> str:
    return f"{token.end_offset}:{token.result_token:016x}" if token.end_offset else ""


def parse_token(text: str) -> HistoryToken:
    if not text:
        return HistoryToken()
    if not (match := _FORMAT.fullmatch(text)):
        raise ValueError(
            f"history_token must be a value of Subscriber.history_token, found {text!r:.80}"
        )
    return HistoryToken(end_offset=int(match[1]), result_token=int(match[2], 16))
