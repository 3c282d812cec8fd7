"""Shell scripts that stand in for Slurm's commands. $ADDRESSES has those of the machines n0, n1 and so on."""

STAND_INS = {
    "scontrol": """
        read -ra addresses <<<"$ADDRESSES"
        case "$1 $2" in
          "show hostnames") tr , "\\n" <<<"$3" ;;
          "show node") echo "NodeName=$3 NodeAddr=${addresses[${3#n}]} NodeHostName=elsewhere" ;;
          requeue*) touch requeued ;;
          *) exit 1 ;;
        esac""",
    # A task that is killed stands for a machine that boots again. The real srun then aborts the whole step,
    # even with --no-kill. Tasks find their machine's number in $MACHINE.
    "srun": """
        names=$SLURM_JOB_NODELIST rank=0 tasks=()
        for (( ; $#; )); do
          case $1 in --nodelist=*) names=${1#*=} ;; --*) ;; *) break ;; esac
          shift
        done
        for name in ${names//,/ }; do
          id=${name#n}
          if [ "${DEAD:-}" != $id ]; then
            MACHINE=$id SLURM_PROCID=$rank "$@" &
            tasks+=($!)
            echo $! >task$id
          fi
          ((++rank))
        done
        abort() {
          kill -STOP $1 && for child in $(cat /proc/$1/task/*/children); do abort $child; done
          kill -KILL $1
        }
        for _ in "${tasks[@]}"; do
          wait -n
          if [ $? = 137 ]; then
            for task in $(jobs -pr); do abort $task; done 2>/dev/null
            touch aborted
            exit 1
          fi
        done""",
    # A task that has ended leaves its process id to others, which aren't in the allocation's group.
    "scancel": """
        touch cancelled
        for pid in $(cat task?); do
          if [ "$(cut -d' ' -f5 /proc/$pid/stat)" = $GROUP ]; then kill $pid; fi
        done 2>/dev/null""",
}


def machines_at(addresses: list[str]) -> dict[str, str]:
    """The variables of an allocation with a machine at each address."""
    names = (f"n{number}" for number in range(len(addresses)))
    return {"SLURM_JOB_NODELIST": ",".join(names), "ADDRESSES": " ".join(addresses)}
