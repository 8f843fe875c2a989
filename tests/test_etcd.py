"""etcd with authentication, without its gateway, and out of space."""

from harness import wait_until
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster


def test_cluster_works_with_authentication(testbed):
    etcd = Etcd(testbed, arguments=["--bcrypt-cost", 4])
    password_file = testbed.make_path("password")
    password_file.write_bytes(b"secret\r\n")
    cluster = LocalCluster(testbed, 5, "--etcd", etcd.url, config=(
        f"[cluster]\netcd_user = 'haul'\netcd_password_file = '{password_file}'"))
    cluster.save_files(cluster.servers[0], 4)
    for command in ("user add root:root", "user add haul:secret", "role add haul",
                    "role grant-permission haul --prefix readwrite /haul/",
                    "user grant-role haul haul", "auth enable"):
        assert etcd.run_etcdctl(*command.split()) == 0
    etcd.use_credentials("root:root")
    user = ["--etcd", etcd.url, "--etcd-user", "haul", "--etcd-password-file", password_file]
    for name in ("server-5", "server-4"):
        result = testbed.run_haul("cluster", "drain", name, "--timeout", 60, *user)
        assert result.returncode == 0, result.stderr
        # A restart invalidates every token.
        etcd.process.kill()
        etcd.start()
    cluster.check_saved_files(cluster.servers[0])
    wrong_password_file = testbed.make_path("password")
    wrong_password_file.write_text("wrong")
    for arguments, expected_text in [(user[:2], "authentication is on"),
                                     ([*user[:-1], wrong_password_file], "authentication failed"),
                                     ([*user, "--etcd-prefix", "/other"], "permission denied")]:
        result = testbed.run_haul("cluster", "show", *arguments)
        assert result.returncode == 1 and expected_text in result.stderr


def test_disabled_gateway_is_named(testbed):
    etcd = Etcd(testbed, arguments=["--enable-grpc-gateway=false"])
    result = testbed.run_haul("cluster", "show", "--etcd", etcd.url)
    assert result.returncode == 2 and "enable-grpc-gateway" in result.stderr


def test_nospace_alarm_is_named_and_stops_no_upload(testbed):
    etcd = Etcd(testbed, arguments=["--quota-backend-bytes", 1_000_000])
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    wait_until(lambda: etcd.run_etcdctl("put", "ballast", "x" * 100_000) != 0, "the alarm")
    result = testbed.run_haul("cluster", "drain", "server-4", "--etcd", etcd.url)
    assert result.returncode == 75 and "NOSPACE" in result.stderr
    server = cluster.servers[0]
    cluster.kill_server(server)
    cluster.restart_server(server)
    wait_until(lambda: any("NOSPACE" in text for text in cluster.read_status(server)["warnings"]),
               "the warning")
    cluster.save_files(server, 2)
