"""Validation of cluster.toml, and the files that provisioning writes."""

import os
import tomllib

import pytest

from nearcube.cluster.configuration import parse_configuration, read_configuration
from nearcube.cluster.credentials import find_credentials
from nearcube.cluster.daemon_settings import create_daemon_settings
from nearcube.cluster.local_configuration import LocalOptions, configure_local_cluster
from nearcube.cluster.privileges import switch_user
from nearcube.cluster.provisioning import initialize_cluster
from nearcube.cluster.resources import parse_size
from nearcube.errors import ConflictError, InvalidRequestError

ALL_ROLES = ["catalog", "controller", "node"]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"version": 2}, "version"),
        ({"defaults": {"worker": 2}}, "unknown field `worker`"),
        ({"defaults": {"memory": "16"}}, "not a size"),
        ({"defaults": {"host": "https://a"}}, "DNS name or an IP address"),
        ({"controller": {"node_timeout": 0}}, "controller"),
        ({"tls": False}, "requires loopback"),
        ({"machines": {"../a": {"roles": ALL_ROLES}}}, "a name has"),
        ({"machines": {"a": {"roles": ALL_ROLES}, "b": {"roles": ALL_ROLES}}}, "1, 3 or 5"),
        ({"machines": {"a": {"roles": ["catalog", "node"]}}}, "at least one machine"),
        ({"machines": {"a": {"roles": ALL_ROLES}, "b": {"host": "a", "port": 7412}}}, "both use a:7412"),
        ({"machines": {"a": {"roles": ALL_ROLES[1:]}}, "catalog": {"endpoints": ["a:1"]}}, "ca_file"),
    ],
)
def test_invalid_configuration_names_its_cause(tmp_path, changes, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_configuration({"version": 1, "machines": {"a": {"roles": ALL_ROLES}}} | changes, tmp_path)


@pytest.mark.parametrize(("text", "size"), [("2GB", 2 * 10**9), ("1.5 gib", 3 << 29), ("500M", 500 * 10**6)])
def test_sizes_accept_common_spellings(text, size):
    assert parse_size(text) == size


def test_file_saved_on_windows_gives_the_same_configuration(tmp_path):
    expected = initialize_cluster(tmp_path, ["a", "b", "c"], {})
    path = tmp_path / "cluster.toml"
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert read_configuration(path) == expected


def test_adding_a_machine_keeps_every_secret_and_all_files_private(tmp_path):
    initialize_cluster(tmp_path, ["a", "b", "c=::1"], {})
    previous_files = read_files(tmp_path)
    del previous_files[tmp_path / "cluster.toml"]
    configuration = initialize_cluster(tmp_path, ["d=127.0.0.4"], {})

    files = read_files(tmp_path)
    assert previous_files.items() <= files.items()
    assert configuration.machines["d"].roles == ("node",)
    assert {path.stat().st_mode & 0o777 for path in files} == {0o600}
    client = tomllib.loads((tmp_path / "client.toml").read_text())
    assert client["urls"] == ["https://a:7410", "https://b:7410", "https://[::1]:7410"]
    assert [path.name for path, data in files.items() if client["token"].encode() in data] == ["client.toml"]


def test_secrets_are_not_replaced_when_the_authority_is_elsewhere(tmp_path):
    initialize_cluster(tmp_path, ["a"], {})
    (tmp_path / "authority").rename(tmp_path / "moved")
    with pytest.raises(ConflictError, match="no authority"):
        initialize_cluster(tmp_path, ["b"], {})


def test_bound_and_advertised_addresses_are_independent(tmp_path):
    configuration = initialize_cluster(tmp_path, ["a"], {"bind_host": "127.0.0.2", "advertised_port": 9000})
    settings = create_daemon_settings(
        configuration, configuration.machines["a"], "node", find_credentials(configuration)
    )
    assert (settings.bind_host, settings.port, settings.url) == ("127.0.0.2", 7411, "https://a:9001")
    assert settings.catalog.etcd_endpoints == ("a:9003",)


def test_local_cluster_remembers_options_and_only_grows(tmp_path):
    first = configure_local_cluster(tmp_path, LocalOptions(nodes=3, workers=2, disk_limit="1GB"))
    assert [len(first.select_machines(role)) for role in ALL_ROLES] == [3, 3, 3]
    assert configure_local_cluster(tmp_path, LocalOptions()) == first
    second = configure_local_cluster(tmp_path, LocalOptions(nodes=4))
    assert first.machines.items() < second.machines.items()
    assert (second.machines["node3"].workers, second.machines["node3"].disk_limit) == (2, 10**9)
    for options in (LocalOptions(nodes=3), LocalOptions(catalog="sqlite"), LocalOptions(memory="much")):
        with pytest.raises(InvalidRequestError):
            configure_local_cluster(tmp_path, options)
    assert read_configuration(tmp_path) == second


@pytest.mark.parametrize("defaults", [{}, {"user": "root"}])
def test_root_is_refused_unless_allowed(tmp_path, monkeypatch, defaults):
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    with pytest.raises(InvalidRequestError, match="as root"):
        switch_user(initialize_cluster(tmp_path, ["a"], defaults).machines["a"], tmp_path)
