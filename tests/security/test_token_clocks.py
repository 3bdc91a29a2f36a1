"""One wrong clock neither extends nor shortens the lifetime of a named token."""

import time

import pytest

from tenbridge import Client
from tenbridge.errors import AuthenticationError
from tests.process.support import apply_patches, create_cluster

GATEWAY = "site-00-gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("clocks"), sites=1, shards=1) as cluster:
        yield cluster


@pytest.mark.parametrize("name", [GATEWAY, "site-00-node-0"])
@pytest.mark.parametrize("patch_name", ["advance_wall_clock", "set_back_wall_clock"])
def test_lifetime_holds_with_one_wrong_clock(cluster, name, patch_name):
    state, admin = cluster.state, cluster.create_client(role="admin")

    def create_tokens(prefix):
        cluster.wait_until_healthy()
        return [
            admin.create_token(f"{prefix}-{name}-{patch_name}-{lifetime_s}", "analyst", lifetime_s=lifetime_s)
            for lifetime_s in (1, 1_800)
        ]

    def get_identity(token):
        with Client(state.sites[0].gateway_urls, token.secret, state.ca_file) as client:
            return client.get_identity()

    def check_tokens(short_token, long_token):
        time.sleep(1)
        assert get_identity(long_token)
        with pytest.raises(AuthenticationError, match="expired"):
            get_identity(short_token)

    earlier_tokens = create_tokens("earlier")
    with apply_patches(patch_name):
        cluster.restart(name)
    try:
        later_tokens = create_tokens("later")
        check_tokens(*earlier_tokens)
    finally:
        cluster.restart(name)
    cluster.wait_until_healthy()
    check_tokens(*later_tokens)
