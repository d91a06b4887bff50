"""The proxy writes a secret key to standard error, which is its log, after two mistakes in its settings.

--control makes two mistakes that put no secret in another setting.
"""

from harness.access_requests import run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import run_key_command


def main():
    with Cluster() as cluster:
        access_key, secret_key = run_key_command(cluster, "add", "--read-only", "results")
        misplaced_text = "mistake" if IS_CONTROL else secret_key
        environments = {
            "swapped id and secret": {"AWS_ACCESS_KEY_ID": misplaced_text, "AWS_SECRET_ACCESS_KEY": access_key},
            "credentials in the endpoint": {"AWS_ENDPOINT_URL": cluster.endpoints[0].replace("://", f"://{access_key}:{misplaced_text}@")},
        }
        leaking_cases = []
        for name, environment in environments.items():
            result = cluster.run_command("proxy", **environment)
            assert result.returncode != 0, f"the proxy accepted the case {name!r}"
            if secret_key in result.stdout + result.stderr:
                leaking_cases.append(name)
        return bool(leaking_cases), f"cases in which the proxy printed the secret key: {leaking_cases}"


run_reproduction(main)
