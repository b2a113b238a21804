#!/usr/bin/env bash
# Runs the nodes of one machine of a benchmark cluster, and injects faults into them.
set -euo pipefail

print_usage() {
  cat <<'TEXT'
Usage:
  machine.sh start DIRECTORY EXECUTABLE HOST COORDINATORS ROLE[=COUNT]...
      Starts nodes in the background, and restarts each 0.5 s after it exits.
      ROLE is coordinator, store, worker or gateway. HOST is this machine's name, at
      which the others reach port 7401 (coordinator), 7404 and up (stores) and 7400
      (gateway). Profiles are on 127.0.0.1, 1000 ports higher, and from 8500 for
      workers. A store's failure domain is ZONE, or else HOST. COORDINATOR_FLAGS,
      STORE_FLAGS, WORKER_FLAGS and GATEWAY_FLAGS hold further flags. TLS_DIRECTORY is
      an output directory of "cutwater cert"; without it the nodes get --insecure.
  machine.sh signal DIRECTORY SIGNAL ROLE [COUNT]
      Signals up to COUNT nodes of ROLE, active workers first, and prints their names.
  machine.sh evict DIRECTORY [SECONDS]
      Starts a process that drops the stores' run files from the page cache every
      SECONDS (default 0.1). "signal DIRECTORY STOP evictor" pauses it.
  machine.sh sample DIRECTORY FILE
      Starts a process that appends samples of the machine and its nodes to FILE.
  machine.sh stop DIRECTORY
      Kills the nodes and those processes. Their data and logs stay in DIRECTORY.
TEXT
}

supervise_node() {
  local prefix=$1
  shift
  while [[ ! -e $directory/stopped ]]; do
    "$@" >>"$prefix.log" 2>&1 &
    echo $! >"$prefix.pid"
    wait $! || true
    rm -f "$prefix.pid"
    sleep 0.5
  done
}

start_nodes() {
  local executable=$1 host=$2 coordinators=$3 argument role count index port name flags_variable
  local -a flags extra_flags
  local -A first_ports=([gateway]=7400 [coordinator]=7401 [store]=7404 [worker]=7500)
  mkdir -p "$directory"
  rm -f "$directory/stopped"
  for argument in "${@:4}"; do
    IFS='=' read -r role count <<<"$argument"
    [[ -n ${first_ports[$role]:-} ]] || { echo "unknown role: $role" >&2; exit 2; }
    flags_variable=${role^^}_FLAGS
    read -ra extra_flags <<<"${!flags_variable:-}"
    for ((index = 0; index < ${count:-1}; index++)); do
      name=$role-$host-$index port=$((first_ports[$role] + index))
      flags=(--name "$name" --coordinators "$coordinators" --debug --monitor-listen "127.0.0.1:$((port + 1000))")
      [[ $role == worker ]] || flags+=(--listen "0.0.0.0:$port")
      [[ $role == worker || $role == gateway ]] || flags+=(--advertise "$host:$port" --data-dir "$directory/$name")
      if [[ -z ${TLS_DIRECTORY:-} ]]; then
        flags+=(--insecure)
      elif [[ $role == gateway ]]; then
        flags+=(--tls-dir "$TLS_DIRECTORY/gateway")
      else
        flags+=(--tls-dir "$TLS_DIRECTORY/node")
      fi
      [[ $role != store ]] || flags+=(--failure-domain "${ZONE:-$host}")
      supervise_node "$directory/$name" "$executable" "$role" "${flags[@]}" "${extra_flags[@]}" </dev/null &>/dev/null &
    done
  done
}

# Prints the nodes of a role that are running, each after the size of its last assignment.
list_nodes() {
  local pid_file
  for pid_file in "$directory/$1"-*.pid; do
    awk -v prefix="${pid_file%.pid}" '/msg=starting/ {count = 0} /assignment changed/ {sub(/.*store_count=/, ""); count = $1}
      END {print count + 0, prefix}' "${pid_file%.pid}.log"
  done
}

signal_nodes() {
  local signal=$1 role=$2 count=${3:-1000000} store_count prefix
  list_nodes "$role" | sort -rn | sed -n "1,${count}p" | while read -r store_count prefix; do
    kill "-$signal" "$(<"$prefix.pid")"
    echo "${prefix##*/} store_count=$store_count"
  done
}

stop_nodes() {
  local pid_file
  touch "$directory/stopped"
  for pid_file in "$directory"/*.pid; do
    kill -KILL "$(<"$pid_file")" || true
  done
  # By then every supervisor has seen the file, so DIRECTORY may be removed.
  sleep 2
}

shopt -s nullglob
directory=${2:-}
if [[ ${1:-} == start && $# -ge 6 ]]; then
  start_nodes "${@:3}"
elif [[ ${1:-} == signal && $# -ge 4 ]]; then
  signal_nodes "${@:3}"
elif [[ ${1:-} == evict && $# -ge 2 ]]; then
  supervise_node "$directory/evictor-0" python3 "$(dirname "$0")/evict.py" "$directory" "${3:-0.1}" </dev/null &>/dev/null &
elif [[ ${1:-} == sample && $# -eq 3 ]]; then
  supervise_node "$directory/sampler-0" python3 -B "$(dirname "$0")/sample.py" "$directory" "$3" </dev/null &>/dev/null &
elif [[ ${1:-} == stop && $# -eq 2 ]]; then
  stop_nodes
else
  print_usage >&2
  exit 2
fi
