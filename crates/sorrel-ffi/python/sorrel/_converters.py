"""Converters for the lists that have one element per blob.

They read and write UniFFI's format, as the generated ones do. Those make several Python calls per
field, which costs more than the device's own work on a small blob.
"""

import ctypes
import struct
from typing import Any

from ._generated import sorrel as bindings

LENGTH = struct.Struct(">i")
# Sender, as 32 hexadecimal digits after their length; sequence number, state and repeat flag.
RECEIPT = struct.Struct(">4x32sQi?")
# Cursor; sender, after its presence flag; sequence number; presence flag and length of the blob.
BLOB_HEADER = struct.Struct(">4x32s?4x32sQ?i")
# Count of lost blobs, and recovery flag.
BLOB_TRAILER_BYTES = 9
# UniFFI numbers the variants of an enum from 1.
BLOB_STATES = dict(enumerate(bindings.BlobState, start=1))


def install_converters() -> None:
    """Replaces the generated converters."""
    bindings._UniffiFfiConverterSequenceTypeOutgoingBlob.write = write_blobs
    bindings._UniffiFfiConverterSequenceTypeSendReceipt.read = read_receipts
    bindings._UniffiFfiConverterSequenceTypeInboxEntry.read = read_entries


def write_blobs(blobs: list[Any], builder: Any) -> None:
    parts = [LENGTH.pack(len(blobs))]
    for blob in blobs:
        parts += (LENGTH.pack(memoryview(blob.data).nbytes), blob.data)
        if blob.key is None:
            parts.append(b"\0")
        else:
            key = blob.key.encode()
            parts += (b"\1", LENGTH.pack(len(key)), key)
    builder.write(b"".join(parts))


def read_receipts(stream: Any) -> list[Any]:
    encoded = stream.read(stream.read_i32() * RECEIPT.size)
    return [
        bindings.SendReceipt(
            sender=sender.decode(), seq=seq, state=BLOB_STATES[state], is_repeat=is_repeat
        )
        for sender, seq, state, is_repeat in RECEIPT.iter_unpack(encoded)
    ]


def read_entries(stream: Any) -> list[Any]:
    entry_count = stream.read_i32()
    buffer = (ctypes.c_char * stream.len).from_address(ctypes.addressof(stream.data.contents))
    entries, offset = [], stream.offset
    entry_type, unpack = bindings.InboxEntry, BLOB_HEADER.unpack_from
    for _ in range(entry_count):
        start = offset + BLOB_HEADER.size
        has_sender = has_data = False
        if start <= stream.len:
            cursor, has_sender, sender, seq, has_data, data_bytes = unpack(buffer, offset)
        if has_sender and has_data:
            offset = start + data_bytes + BLOB_TRAILER_BYTES
            entry = entry_type(
                cursor=cursor.decode(),
                sender=sender.decode(),
                seq=seq,
                data=buffer[start : start + data_bytes],
                lost_count=0,
                is_recovered=buffer[offset - 1] != b"\0",
            )
        else:
            # A loss report has another layout, and is rare.
            stream.offset = offset
            entry = bindings._UniffiFfiConverterTypeInboxEntry.read(stream)
            offset = stream.offset
        entries.append(entry)
    stream.offset = offset
    return entries
