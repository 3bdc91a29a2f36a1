"""A restore from nothing remembers the nodes that were removed with their data."""

from msgspec.structs import replace

from tenbridge.cluster.restore import _select_placement
from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.protocol.placement import create_placement
from tenbridge.storage.placement import open_placement_file
from tenbridge.storage.shard_state import ControlState


def test_restore_keeps_the_unwiped_nodes_of_the_backup_and_of_the_planning_host(tmp_path):
    nodes = tuple(NodeEntry(name=f"n{index}", address=f"host:{index + 1}", shards=(0,)) for index in range(3))
    site = SiteEntry(name="north", ca_certificate="", shard_count=1, nodes=nodes, placement_revision=5)
    placement = create_placement(site)
    open_placement_file(tmp_path).write_value({"north": replace(placement, revision=6, unwiped_nodes=("a",))})
    control = ControlState(placement=replace(placement, revision=4, unwiped_nodes=("b",)))
    assert _select_placement(site, tmp_path, [control]).unwiped_nodes == ("a", "b")
