"""A node gets a virtual IP address from --s3-domains. Clients with a newly printed ca.crt must still reach its host.

--control leaves the flag out.
"""

import http.client
import ssl

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def check_certificate(is_control):
    flags = ["--s3-tls-private-authority=true"] + ([] if is_control else ["--s3-domains=127.0.0.200"])
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=flags) as cluster:
        cluster.start_nodes(*cluster.nodes)
        assert wait_until(lambda: cluster.send_request(0, "GET", "/-/ready").status != 0, 30)
        context = ssl.create_default_context(cadata=cluster.check_command("certificate", *flags[1:]))
        try:
            http.client.HTTPSConnection(cluster.get_name(0), cluster.port, context=context, timeout=10).connect()
        except ssl.SSLCertVerificationError as error:
            print(error)
            return True
        return False


run_scenario(check_certificate)
