"""TCP proxies in front of every node and gateway, which partition, delay and reset connections."""

import asyncio
import contextlib
import os
from collections.abc import Awaitable, Callable, Iterable

from .sockets import Address, find_socket_inode

DEVICES = "devices"
"""The source of every connection to a gateway."""

PROXY_NICENESS = -15


def raise_proxy_priority() -> None:
    """Lets this thread, which forwards all traffic, run ahead of other processes. It needs root.

    On a saturated machine, the proxies would otherwise cut every link without a recorded fault.
    """
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, PROXY_NICENESS)
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))


class Network:
    def __init__(self, find_socket_owner: Callable[[int], Awaitable[str]] | None = None) -> None:
        """Without `find_socket_owner`, every client counts as a device."""
        self._find_socket_owner = find_socket_owner
        self._blocked_routes: set[tuple[str, str]] = set()
        self._delays_s: dict[str, float] = {}
        self._healed = asyncio.Event()
        self._servers: list[asyncio.Server] = []
        self._connections: dict[asyncio.Task[None], tuple[str, str]] = {}

    async def start_proxy(
        self, name: str, public_address: Address, private_address: Address, source_ip: str | None
    ) -> Address:
        """Returns the bound address.

        With `source_ip`, the process sees that address and every client counts as a device.
        """

        async def accept_connection(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            source = DEVICES
            if source_ip is None and self._find_socket_owner is not None:
                inode = find_socket_inode(writer.get_extra_info("peername"), public_address)
                if not inode:
                    # The client has timed out. A search for each of those would prolong a backlog.
                    writer.close()
                    return
                source = await self._find_socket_owner(inode)
            task = asyncio.create_task(
                self._forward_connection(source, name, reader, writer, private_address, source_ip)
            )
            self._connections[task] = (source, name)
            task.add_done_callback(self._connections.pop)

        server = await asyncio.start_server(accept_connection, *public_address)
        self._servers.append(server)
        return (public_address[0], server.sockets[0].getsockname()[1])

    def block_routes(self, sources: Iterable[str], destinations: Iterable[str]) -> None:
        """Holds back the bytes in that direction, as TCP does when packets are lost."""
        destination_names = list(destinations)
        self._blocked_routes |= {(source, name) for source in sources for name in destination_names}

    def has_connection(self, name: str) -> bool:
        return any(
            name in route and not task.cancelling() for task, route in self._connections.items()
        )

    def delay_output(self, name: str, delay_s: float) -> None:
        self._delays_s[name] = delay_s

    def heal(self) -> None:
        self._blocked_routes.clear()
        self._delays_s.clear()
        self._healed.set()
        self._healed = asyncio.Event()

    def reset_connections(self, name: str) -> None:
        """Closes every connection of `name`, and discards the bytes that were held back."""
        for task, route in self._connections.items():
            if name in route:
                task.cancel()

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for task in self._connections:
            task.cancel()

    async def _forward_connection(
        self,
        source: str,
        destination: str,
        client_reader: asyncio.StreamReader,
        client_writer: asyncio.StreamWriter,
        private_address: Address,
        source_ip: str | None,
    ) -> None:
        with contextlib.ExitStack() as stack:
            stack.callback(client_writer.close)
            try:
                server_reader, server_writer = await asyncio.open_connection(
                    *private_address, local_addr=(source_ip, 0) if source_ip else None
                )
            except OSError:
                return
            stack.callback(server_writer.close)
            await asyncio.gather(
                self._copy_bytes((source, destination), client_reader, server_writer),
                self._copy_bytes((destination, source), server_reader, client_writer),
            )

    async def _copy_bytes(
        self, route: tuple[str, str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                chunk = await reader.read(1 << 18)
                if delay_s := self._delays_s.get(route[0]):
                    await asyncio.sleep(delay_s)
                while route in self._blocked_routes:
                    await self._healed.wait()
                if not chunk:
                    return
                writer.write(chunk)
                await writer.drain()
