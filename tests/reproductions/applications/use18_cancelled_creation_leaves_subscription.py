"""USE18: a create_subscription that ends with kCancelled has changed nothing.

The client is destroyed while the call waits for an epoch. kOutcomeUnknown is a correct answer.
Control: the client is destroyed before the call has sent anything.
"""

from reproductions.applications.support import run_program, start_cluster
from reproductions.common import get_client_path, run_reproduction


def check_promise(directory, is_control):
    program = get_client_path("cancel_subscription.cpp")
    with start_cluster(directory, settings={"durability.epoch_interval": "300ms"}) as cluster:
        code = run_program(
            [program, cluster.config_path, "before_start" if is_control else "after_insertion"],
            timeout=60).stdout.strip()
        states = [
            entry["state"]
            for entry in cluster.run_json_command("subscription", "list")["subscriptions"]]
        return code != "cancelled" or not states, (
            f"the call ended with {code}; expected no subscription after `cancelled`, got {states}")


run_reproduction(check_promise)
