"""Syncs a Yjs document, and replaces its updates with a snapshot, so that a new device downloads only that.

It creates three devices in the current directory, on the relay at SORREL_RELAY_URL.
"""

import asyncio
import os
from datetime import timedelta

from pycrdt import Doc, Text, get_update, merge_updates
from sorrel import Client, DeviceConfig, InboxContent, OutgoingBlob

RELAY_URL = os.environ["SORREL_RELAY_URL"]
TIME_LIMIT = timedelta(seconds=60)


class Replica:
    """An app stores `cursor` and `updates` in one transaction with the document."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self.document: Doc[Text] = Doc()
        self.text = self.document.get("text", type=Text)
        self.cursor: str | None = None
        # The sent and received blobs by ID, until a deletion lists them.
        self.updates: dict[str, bytes] = {}

    async def append_text(self, text: str) -> None:
        state = self.document.get_state()
        self.text += text
        await self.send_update(self.document.get_update(state), replaces=[])

    async def send_snapshot(self) -> None:
        # The document omits an edit whose dependency has not arrived, so the snapshot adds those.
        state = self.document.get_state()
        remainders = [get_update(update, state) for update in self.updates.values()]
        snapshot = merge_updates(self.document.get_update(), *remainders)
        await self.send_update(snapshot, replaces=list(self.updates))
        # Otherwise replaced blobs wait until they number 256 or total 1 MiB.
        await self.client.delete_blobs([])
        await self.client.wait_until_deleted(TIME_LIMIT)

    async def send_update(self, update: bytes, replaces: list[str]) -> None:
        blob = OutgoingBlob(data=update, is_retained=True, replaces=replaces)
        [receipt] = await self.client.send_batch([blob])
        self.updates[receipt.id] = update

    async def sync_document(self) -> int:
        """Returns the number of updates that it has applied. Yjs accepts them in any order, and twice."""
        async with asyncio.timeout(TIME_LIMIT.total_seconds()):
            while not (await self.client.sync_once(TIME_LIMIT)).is_synced():
                pass
        update_count = 0
        while entries := await self.client.read_inbox(self.cursor):
            for content in (entry.content for entry in entries):
                if isinstance(
                    content, InboxContent.BLOB | InboxContent.BACKFILL | InboxContent.DUPLICATE
                ):
                    self.document.apply_update(content.data)
                    self.updates[content.id] = content.data
                    update_count += 1
                elif isinstance(content, InboxContent.DELETION):
                    for blob_id in content.ids:
                        self.updates.pop(blob_id, None)
            self.cursor = entries[-1].cursor
        await self.client.prune(self.cursor)
        return update_count


async def link_replica(name: str, member: Replica) -> Replica:
    client = await Client.link(name, RELAY_URL, DeviceConfig(name=name))
    await member.client.add_device(client.get_link_code())
    await client.wait_until_added(TIME_LIMIT)
    return Replica(client)


async def main() -> None:
    phone = Replica(await Client.create("phone", RELAY_URL, DeviceConfig(name="phone")))
    laptop = await link_replica("laptop", phone)
    for replica, text in [(phone, "buy oat"), (laptop, " milk")]:
        await replica.sync_document()
        for character in text:
            await replica.append_text(character)
        await replica.client.flush(TIME_LIMIT)
    await phone.sync_document()
    await phone.send_snapshot()
    await laptop.sync_document()

    tablet = await link_replica("tablet", laptop)
    print(await tablet.sync_document(), tablet.text)
    for replica in (phone, laptop, tablet):
        await replica.client.shutdown()


if __name__ == "__main__":
    asyncio.run(main())
