"""Puts one device behind a proxy of its own, so that a scenario can reset its connection."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from ..relay.network import Network
from .device import Device
from .group import Group

LOOPBACK_IP = "127.0.0.1"


@asynccontextmanager
async def proxy_device(group: Group, device: Device) -> AsyncIterator[Network]:
    """Replaces the gateway addresses in the relay URL of `device`, which must not be running."""
    network, relay_url = Network(), group.settings.relay_url
    gateways, proxies = relay_url.split("/")[2], []
    try:
        for gateway in gateways.split(","):
            host, _, port = gateway.rpartition(":")
            address = (host.strip("[]"), int(port))
            _, proxy_port = await network.start_proxy(gateway, (LOOPBACK_IP, 0), address, None)
            proxies.append(f"{LOOPBACK_IP}:{proxy_port}")
        proxy_url = relay_url.replace(gateways, ",".join(proxies))
        await device.run_offline_command("set-relay", f"--relay={proxy_url}")
        yield network
    finally:
        network.close()
        await device.run_offline_command("set-relay", f"--relay={relay_url}")
