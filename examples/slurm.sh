#!/usr/bin/env bash
# Runs a workload on a cluster that lasts as long as one Slurm allocation:
#
#   sbatch examples/slurm.sh WORKLOAD OUT_DIRECTORY
#
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=8:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail
workload=$1
# Every machine must see `shared`. It holds the cluster file, the certificates and the nodes' logs.
export out=$2 shared=$PWD/seamgrid-$SLURM_JOB_ID restarts=${SLURM_RESTART_COUNT:-0}
export SEAMGRID_CLUSTER=$shared/cluster.toml
port=$((20000 + SLURM_JOB_ID % 2000 * 5)) # A node takes five.
mapfile -t machines < <(scontrol show hostnames "$SLURM_JOB_NODELIST")

# Slurm's name for a machine need not be a host name. It has to do if the site hides the machines' addresses.
address_of() {
  local address=$1
  if [[ $(scontrol show node "$1") =~ NodeAddr=([^[:space:]]+) ]]; then address=${BASH_REMATCH[1]}; fi
  if [[ $address = *:* ]]; then echo "[$address]"; else echo "$address"; fi
}

# Takes the nodes' ids. Each set of them is another cluster.
write_cluster_file() {
  {
    printf 'version = 1\nname = "slurm-%s-%s"\ncredentials = "credentials"\n' "$SLURM_JOB_ID" $#
    for id; do printf '[[nodes]]\nid = %s\naddress = "%s:%s"\n' "$id" "$(address_of "${machines[id]}")" $port; done
  } >"$SEAMGRID_CLUSTER.new"
  mv "$SEAMGRID_CLUSTER.new" "$SEAMGRID_CLUSTER"
  # The machines watch this one, since an operator may change the other.
  echo "$*" >"$shared/founders.new"
  mv "$shared/founders.new" "$shared/founders"
}

# One or two nodes found a cluster only on an order.
wait_for_cluster() {
  ((${#ids[@]} > 2)) || seamgrid init --timeout_s 120 || true
  seamgrid status --all --wait_s 120 >"$shared/status"
}

start_over() {
  echo "$1, so the allocation must start again" >&2 || true
  [ "$restarts" -ge 3 ] || scontrol requeue "$SLURM_JOB_ID"
}

show_life() {
  while true; do
    echo $RANDOM >"$shared/alive" || true
    sleep 5
  done
}

# Counts are fetched every half minute, and plotted every ten, since the cluster ends with the allocation. While the
# cluster lives, this returns only once the job has ended and its results are on a disk. Nothing here relies on room
# for the log.
follow_job() {
  local job shown state has_ended plots heard=$SECONDS plotted=$SECONDS refusals=0
  job=$(<"$shared/job")
  while true; do
    timeout 20 seamgrid job wait "$job" >/dev/null || true
    if shown=$(seamgrid job show "$job" --json); then
      heard=$SECONDS has_ended=true plots=false
      [[ $shown =~ \"state\":\ ?\"([a-z]+) ]]
      state=${BASH_REMATCH[1]}
      case $state in queued | running) has_ended=false ;; esac
      if $has_ended || ((SECONDS - plotted >= 600)); then plots=true plotted=$SECONDS; fi
      if seamgrid job fetch "$job" --out "$out" --plots=$plots >/dev/null; then
        touch "$shared/disposable" || true
        if $has_ended; then [ "$state" = done ] && return 0 || return 1; fi
      elif seamgrid job fetch "$job" --out "$shared/spare" --plots=$plots >/dev/null; then
        touch "$shared/disposable" || true
        echo "the results are in $shared/spare, since $out doesn't take them" >&2 || true
        if $has_ended && ((++refusals == 6)); then return 1; fi
      else
        rm -f "$shared/disposable" || true
      fi
    elif ((SECONDS - heard >= 600)); then
      start_over "the cluster has lost its quorum"
      return 1
    fi
    sleep 10
  done
}

# For a machine whose turn has come to do this script's work, since the script's own machine has failed.
take_over() {
  show_life &
  if [ -s "$shared/job" ]; then follow_job; else start_over "the first machine has failed"; fi
  scancel "$SLURM_JOB_ID"
  kill $!
}

# What each machine runs, with its id in `machine`. A node's journal belongs on the machine's own disk.
serve() {
  local data="" node="" served="" beat="" silence=0
  # By its job's name, since a node that has ended leaves its process id to others.
  stop_node() { [ -z "$node" ] || { kill %seamgrid 2>/dev/null; wait "$node"; remove_data; }; }
  remove_data() {
    if [ -e "$shared/disposable" ]; then rm -rf "$data"; else echo "the last fetch failed, so $data is kept"; fi
  }
  trap 'stop_node; exit' TERM
  while true; do
    if founders=$(cat "$shared/founders") && [ "$founders" != "$served" ]; then
      stop_node
      served=$founders data=$(mktemp -d)
      seamgrid node --cluster "$SEAMGRID_CLUSTER" --id "$machine" --dir "$data" &
      node=$!
    fi
    [ "$(<"$shared/alive")" = "$beat" ] || beat=$(<"$shared/alive") silence=0
    if ((++silence == 60 + 10 * machine)); then take_over & fi
    sleep 1
  done
}

if [ "$restarts" != 0 ] && [ -d "$shared" ]; then mv "$shared" "$shared.$restarts"; fi
mkdir -m 700 "$shared"
if [ -d "$shared.$restarts/spare" ]; then mv "$shared.$restarts/spare" "$shared"; fi
ids=("${!machines[@]}")
write_cluster_file "${ids[@]}"
seamgrid credentials --cluster "$SEAMGRID_CLUSTER"

# `disposable` is away while the nodes have results that couldn't be fetched. Even a full disk lets it go.
touch "$shared/alive" "$shared/disposable"
show_life &
life=$!
# Each machine has a step of its own, since srun kills a whole step when one of its machines boots again, despite
# --no-kill. And each writes its own log, since srun ends with the first machine.
for id in "${ids[@]}"; do
  machine=$id srun --nodelist="${machines[id]}" --nodes=1 --ntasks=1 --cpu-bind=none --export=ALL \
    bash -c "$(declare -f start_over show_life follow_job take_over serve); serve &>\"\$shared/node$id.log\"" &
done
trap 'scancel --signal=TERM "$SLURM_JOB_ID"; kill $life; wait' EXIT

# A new cluster waits for all its nodes, so the machines that have failed are left out of another.
waits=0
until wait_for_cluster; do
  mapfile -t ids < <(awk '/^[0-9]/ && ($2 !~ /unreachable|stopped|failing/ || /every node of a new cluster/) { print $1 }' "$shared/status")
  cat "$shared/status"
  if ((++waits == 5)); then
    start_over "the cluster doesn't start"
    exit 1
  elif ((2 * ${#ids[@]} > ${#machines[@]})); then
    echo "going on with ${#ids[@]} of the ${#machines[@]} machines" >&2
    write_cluster_file "${ids[@]}"
  fi
done
cat "$shared/status"

# The job goes on from what was fetched last, before Slurm queued the allocation again or by an earlier one.
counted=$out after=()
if [ "$shared/spare/tallies.json" -nt "$out/tallies.json" ]; then counted=$shared/spare; fi
if [ -e "$counted/tallies.json" ]; then after=(--after "$counted"); fi
job=$(seamgrid submit "$workload" "${after[@]}" | awk 'END { print $NF }')
echo "$job" >"$shared/job"
follow_job
