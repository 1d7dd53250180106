"""A simulated schedule in which a gateway's backlog of steps outlasts the run."""

import subprocess
import sys

command = "cargo run --quiet --profile sim --locked -p onetrip-sim -- replay --restless 93004589"
run = subprocess.run(command.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
verdict = run.stdout.strip().splitlines()[-1]
print(verdict)
sys.exit(1 if "requests under way" in verdict else 2 if run.returncode else 0)
