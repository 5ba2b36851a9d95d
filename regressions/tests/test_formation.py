"""The start of a control group."""

import shutil

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group


@pytest.mark.known_issue("20.26")
def test_founders_without_any_record_of_added_nodes_confirm_no_write(root, has_trigger):
    cluster = Cluster(root, "aaa").start_all()
    founders, added_nodes = list(cluster.nodes), cluster.add_nodes("bbcc")
    cluster.start_processes(*added_nodes)
    cluster.wait_until_healthy()
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.network.partition_hosts(founders + cluster.gateways, added_nodes)

    cluster.stop_processes(*founders)
    for name in founders:
        shutil.rmtree(cluster.get_data_directory(name))
        if has_trigger:
            (cluster.directory / name / "credentials/added-nodes.toml").unlink()
    cluster.start_processes(*founders)
    # After relay data loss, `sent` needs an answer of every member.
    Session(laptop)

    assert not phone.try_send(b"note", 240 if has_trigger else 30)
