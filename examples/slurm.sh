#!/usr/bin/env bash
# Runs a workload on a cluster that lasts as long as one Slurm allocation:
#
#   sbatch examples/slurm.sh WORKLOAD OUT_DIRECTORY
#
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=8:00:00
set -euo pipefail
workload=$1 out=$2

# Every machine must see this folder. It holds the cluster file, the certificates and the nodes' logs.
shared=$PWD/seamgrid-$SLURM_JOB_ID
mkdir -m 700 "$shared"
export SEAMGRID_CLUSTER=$shared/cluster.toml
port=$((20000 + SLURM_JOB_ID % 2000 * 5)) # A node takes five.
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
{
  printf 'version = 1\nname = "slurm-%s"\ncredentials = "credentials"\n' "$SLURM_JOB_ID"
  for id in "${!hosts[@]}"; do printf '[[nodes]]\nid = %s\naddress = "%s:%s"\n' "$id" "${hosts[id]}" $port; done
} >"$SEAMGRID_CLUSTER"
seamgrid credentials --cluster "$SEAMGRID_CLUSTER"

# A node's journal belongs on its machine's own disk. The others go on if one of them ends.
# shellcheck disable=SC2016
srun --ntasks=${#hosts[@]} --ntasks-per-node=1 --cpu-bind=none --kill-on-bad-exit=0 --wait=0 --no-kill \
  --output="$shared/node%t.log" bash -c '
  data=$(mktemp -d)
  seamgrid node --cluster "$SEAMGRID_CLUSTER" --id "$SLURM_PROCID" --dir "$data" &
  trap "kill $!" TERM
  wait || wait
  rm -rf "$data"' &
trap 'scancel --signal=TERM "$SLURM_JOB_ID.0"; wait' EXIT

seamgrid status --wait_s 300
job=$(seamgrid submit "$workload" | awk 'END { print $NF }')
# Results are fetched every ten minutes, since the cluster ends with the allocation.
status=124
while [ $status = 124 ]; do
  timeout 600 seamgrid job wait "$job" && status=0 || status=$?
  seamgrid job fetch "$job" --out "$out"
done
exit $status
