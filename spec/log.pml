/*
 * Fencing, recovery and rejoining in the round log (docs/internals/log.md), for one stream on three replicas.
 * scripts/check-model runs it.
 *
 * Writer e has epoch e. It gathers promises, takes the best log that they show, and appends entries of its
 * own, whose value is e. The property: an acknowledged entry is in every log that a later epoch recovers, and
 * no index is acknowledged with two values.
 *
 * A request and its reply are one step, at any time or never. A writer may count a reply however late, since
 * it keeps what it has heard while everyone else moves on. A writer that crashes just takes no more steps.
 * With WIPES, one replica loses its disk, and rejoins by asking the other two, one at a time. An old or foreign
 * disk that is noticed is such a loss. A batch that can't be read is none: the replica keeps its mark and its vote.
 * The model leaves out the operator's recovery, which gives up the property, and rejoining without an absent replica.
 *
 * Planted bugs, each of which must break the property:
 *   SKIP_FENCE          a replica takes entries from an epoch below its promise
 *   ACK_BEFORE_SYNC     a power loss may drop a replica's last acknowledged entry
 *   TRUST_OLD_DISK      a wiped replica votes at once
 *   KEEP_OLD_VOTES      a writer counts votes from a replica's earlier incarnation
 *   LONGEST_LOG_WINS    recovery ignores the epoch under which a log was accepted
 */

#ifndef WRITERS
#define WRITERS 3
#endif
#ifndef LENGTH
#define LENGTH 2
#endif
#ifndef WIPES
#define WIPES 0
#endif
#define REPLICAS 3
#define WIPED 0 /* The replicas are alike, so it may as well be this one. */
#define NOTHING 255

typedef Log {
  byte epoch; /* Under which it was accepted. */
  byte length;
  byte entry[LENGTH]
}

Log held[REPLICAS];
byte promised[REPLICAS];
bool rejoining;
bool knows_of_wipe[REPLICAS]; /* The replica has recorded the wiped one's new incarnation. */

byte acknowledged[LENGTH]; /* 0 until it is. */
byte acknowledged_in[LENGTH];

hidden byte i;
hidden byte count;

#define votes(r) (r != WIPED || !rejoining)
#ifdef LONGEST_LOG_WINS
#define better(a, b) (a.length > b.length)
#else
#define better(a, b) (a.epoch > b.epoch || (a.epoch == b.epoch && a.length > b.length))
#endif
#ifdef SKIP_FENCE
#define obeys(r, e) (held[r].epoch <= e)
#else
#define obeys(r, e) (promised[r] <= e)
#endif

inline copy(to, from) {
  to.epoch = from.epoch;
  to.length = from.length;
  for (i : 0 .. LENGTH - 1) { to.entry[i] = from.entry[i] }
}

/* Notes replica r's vote. The first reply that shows a new incarnation voids the old one's vote. */
inline hear(r, vote) {
#ifndef KEEP_OLD_VOTES
  if
  :: knows_of_wipe[r] && !heard_of_wipe -> heard_of_wipe = true; heard[WIPED] = NOTHING
  :: else
  fi;
#endif
  heard[r] = vote
}

inline count_at_least(least) {
  count = 0;
  for (i : 0 .. REPLICAS - 1) { count = count + (heard[i] != NOTHING && heard[i] >= least) }
}

inline prepare(r) {
  promised[r] = e;
  if
  :: better(held[r], mine) -> copy(mine, held[r])
  :: else
  fi;
  hear(r, 0);
  count_at_least(0);
  if
  :: 2 * count > REPLICAS ->
    recovered = true;
    mine.epoch = e;
    for (i : 0 .. REPLICAS - 1) { heard[i] = NOTHING }
    for (i : 0 .. LENGTH - 1) {
      assert(acknowledged[i] == 0 || acknowledged_in[i] > e || mine.entry[i] == acknowledged[i])
    }
  :: else
  fi
}

/* The replica takes the writer's whole log and its epoch in one step. */
inline append(r) {
  promised[r] = (promised[r] < e -> e : promised[r]);
  copy(held[r], mine);
  hear(r, mine.length);
  count_at_least(mine.length);
  for (i : 0 .. LENGTH - 1) {
    if
    :: 2 * count > REPLICAS && i < mine.length ->
      assert(acknowledged[i] == 0 || acknowledged[i] == mine.entry[i]);
      acknowledged_in[i] = (acknowledged[i] == 0 || acknowledged_in[i] > e -> e : acknowledged_in[i]);
      acknowledged[i] = mine.entry[i]
    :: else
    fi
  }
}

#define talk_to(r) \
  :: d_step { !recovered && votes(r) && promised[r] <= e -> prepare(r) } \
  :: d_step { recovered && votes(r) && obeys(r, e) -> append(r); skip }

proctype writer(byte e) {
  Log mine;
  byte heard[REPLICAS] = NOTHING; /* How many entries each holds; before recovery, 0 for a promise. */
  bool recovered;
  bool heard_of_wipe;
end:
  do
  talk_to(0)
  talk_to(1)
  talk_to(2)
  :: d_step { recovered && mine.length < LENGTH -> mine.entry[mine.length] = e; mine.length++ }
  od
}

/* Any replica may copy a better log from another, along with its promise. */
inline absorb(to, from) {
  promised[to] = (promised[from] > promised[to] -> promised[from] : promised[to]);
  if
  :: better(held[from], held[to]) -> copy(held[to], held[from])
  :: else
  fi
}

#define repair(to, from) :: d_step { !rejoining && better(held[from], held[to]) -> absorb(to, from) }

proctype repairs() {
end:
  do
  repair(0, 1)
  repair(0, 2)
  repair(1, 0)
  repair(1, 2)
  repair(2, 0)
  repair(2, 1)
#ifdef ACK_BEFORE_SYNC
  :: d_step { held[0].length > 0 -> held[0].length--; held[0].entry[held[0].length] = 0 }
#endif
  od
}

proctype wipe() {
  Log blank;
  d_step { rejoining = true; promised[WIPED] = 0; copy(held[WIPED], blank) }
#ifndef TRUST_OLD_DISK
  d_step { knows_of_wipe[1] = true; absorb(WIPED, 1) }
  d_step { knows_of_wipe[2] = true; absorb(WIPED, 2) }
#endif
  d_step { knows_of_wipe[WIPED] = true; rejoining = false }
}

init {
  byte e;
  atomic {
    for (e : 1 .. WRITERS) { run writer(e) }
    run repairs();
#if WIPES
    run wipe()
#endif
  }
}
