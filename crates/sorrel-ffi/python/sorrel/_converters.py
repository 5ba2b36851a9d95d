"""Converters for the lists that have one element per blob.

They read and write UniFFI's format, as the generated ones do. Those make several Python calls per
field, which costs more than the device's own work on a small blob.
"""

import ctypes
import struct
from typing import Any

from ._generated import sorrel as bindings

LENGTH = struct.Struct(">i")
# ID and sender, as hexadecimal digits after their lengths; sequence number, state and repeat flag.
RECEIPT = struct.Struct(">4x112s4x32sQi?")
# The silent and retained flags, and the number of replaced blobs.
OPTIONS = struct.Struct(">??i")
# Cursor, and the variant of the content.
ENTRY_HEADER = struct.Struct(">4x32si")
# ID, sender, sequence number and length of the blob.
BLOB_HEADER = struct.Struct(">4x112s4x32sQi")
# UniFFI numbers the variants of an enum from 1.
BLOB_VARIANT = 1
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
        parts.append(OPTIONS.pack(blob.is_silent, blob.is_retained, len(blob.replaces)))
        for record_id in blob.replaces:
            encoded_id = record_id.encode()
            parts += (LENGTH.pack(len(encoded_id)), encoded_id)
    builder.write(b"".join(parts))


def read_receipts(stream: Any) -> list[Any]:
    encoded = stream.read(stream.read_i32() * RECEIPT.size)
    return [
        bindings.SendReceipt(
            id=record_id.decode(),
            sender=sender.decode(),
            seq=seq,
            state=BLOB_STATES[state],
            is_repeat=is_repeat,
        )
        for record_id, sender, seq, state, is_repeat in RECEIPT.iter_unpack(encoded)
    ]


def read_entries(stream: Any) -> list[Any]:
    entry_count = stream.read_i32()
    buffer = (ctypes.c_char * stream.len).from_address(ctypes.addressof(stream.data.contents))
    entries, offset = [], stream.offset
    entry_type, blob_type = bindings.InboxEntry, bindings.InboxContent.BLOB
    for _ in range(entry_count):
        cursor, variant = ENTRY_HEADER.unpack_from(buffer, offset)
        if variant == BLOB_VARIANT:
            offset += ENTRY_HEADER.size
            record_id, sender, seq, data_bytes = BLOB_HEADER.unpack_from(buffer, offset)
            start = offset + BLOB_HEADER.size
            offset = start + data_bytes
            content = blob_type(record_id.decode(), sender.decode(), seq, buffer[start:offset])
            entry = entry_type(cursor=cursor.decode(), content=content)
        else:
            stream.offset = offset
            entry = bindings._UniffiFfiConverterTypeInboxEntry.read(stream)
            offset = stream.offset
        entries.append(entry)
    stream.offset = offset
    return entries
