/* One write that starts after a fault: a split of the data nodes, or the loss of a group's commits.
 * It must commit only on the leader's side, or if that side has no whole ack set. Two sides then
 * cannot both commit. After a loss, it must not be acknowledged.
 *
 * Node n is in group n / 2, and node 0 is the leader. View 2 has suspended node 5, which never
 * learns that, and has made the arbitrator the witness of its group. The primary has the latest
 * view. The collector and the client may be one view behind, and the collector may install it at any
 * time. The evidence of two collectors is independent, so the model has one, in any group. A delay
 * only postpones evidence, so an answer arrives in the step that sends it, and a round of the
 * primary or of the client is one step.
 *
 * Each variant removes one rule and must violate a property.
 * variant ROUND_IN_FLIGHT: a request is bound to a round that has already started.
 * variant ANY_RECEIPT: the receipt of any collector permits a commit.
 * variant ARBITRATOR_CONNECTS: the arbitrator's echo counts for the split.
 * variant COLLECTOR_IN_ANY_VIEW: a collector binds a request of a view that it has not installed.
 * variant CLIENT_IN_ANY_VIEW: the primary accepts the ticket of a client with an earlier view.
 * variant CLIENT_CONNECTS: the client's confirmation also permits the commit.
 * variant EARLIER_BATCH: the client uses a confirmation of a batch before that of the write.
 */

#define ARBITRATOR 6
#define MAX_ROUND 2

#define get_partner(n, v) ((v) == 2 && (n) == 4 -> ARBITRATOR : (n) ^ 1)
#define is_running(n) ((stopped_nodes & (1 << (n))) == 0)
#define is_with_leader(n) ((split_off_nodes & (1 << (n))) == 0)
#define can_reach(a, b) \
  (is_running(a) && is_running(b) && \
   ((b) == ARBITRATOR || is_with_leader(a) == is_with_leader(b)))
#define is_whole_with_leader(g) \
  (is_with_leader(2 * (g)) && is_with_leader(get_partner(2 * (g), view)))

/* What the echoes of group g show to node n, which has view v. */
#define shows_liveness(n, g, v) (can_reach(n, 2 * (g)) || can_reach(n, get_partner(2 * (g), v)))
#ifdef ARBITRATOR_CONNECTS
#define shows_connection(n, g, v) shows_liveness(n, g, v)
#else
#define shows_connection(n, g, v) \
  (can_reach(n, 2 * (g)) || (((v) == 1 || (g) < 2) && can_reach(n, 2 * (g) + 1)))
#endif
#define holds_for_all_groups(shows, n, v) (shows(n, 0, v) && shows(n, 1, v) && shows(n, 2, v))
#define have_all_echoed(rounds) \
  (rounds[0] >= bound_round && rounds[1] >= bound_round && rounds[2] >= bound_round)

/* The client reaches both sides. Node 5 confirms the term of view 1, and node 4 the latest one. */
#define can_confirm_groups \
  ((is_running(0) || is_running(1)) && (is_running(2) || is_running(3)) && \
   ((is_running(4) && client_view == view) || (is_running(5) && client_view == 1)))

#ifdef COLLECTOR_IN_ANY_VIEW
#define can_bind_request true
#else
#define can_bind_request (collector_view == view)
#endif
#ifdef CLIENT_IN_ANY_VIEW
#define is_ticket_accepted true
#else
#define is_ticket_accepted (client_view == view)
#endif
#ifdef EARLIER_BATCH
#define can_ask_groups true
#else
#define can_ask_groups is_started
#endif

byte view, client_view, collector_view, primary, collector;
byte split_off_nodes, stopped_nodes; /* Bit sets. */
bit has_fault, is_started, is_connected, is_live, is_confirmed_by_client, is_committed;

/* The collector's rounds. The arrays are indexed by group. */
byte round, bound_round, leader_round, connected_rounds[3], live_rounds[3];

inline receive_echoes(g) {
  connected_rounds[g] = (shows_connection(collector, g, collector_view) -> round : connected_rounds[g]);
  live_rounds[g] = (shows_liveness(collector, g, collector_view) -> round : live_rounds[g])
}

inline stop_ack_set(g) {
  stopped_nodes = 1 << (2 * g) | 1 << get_partner(2 * g, view)
}

active proctype run_write() {
  atomic {
    select (view : 1 .. 2);
    select (client_view : 1 .. view);
    select (collector_view : 1 .. view);
    if :: collector = 0 :: collector = 3 :: collector = 4 fi;
    if :: primary = 1 :: primary = 2 :: primary = 4 fi
  }
  do
  :: atomic {
       !has_fault ->
       has_fault = true;
       if
       :: select (split_off_nodes : 1 .. 31);
          split_off_nodes = 2 * split_off_nodes
       :: stop_ack_set(0)
       :: stop_ack_set(1)
       :: stop_ack_set(2)
       fi
     }
  :: d_step { has_fault && !is_started -> is_started = true }

  /* The collector. */
  :: d_step { round < MAX_ROUND -> round++ }
  :: d_step { receive_echoes(0) }
  :: d_step { receive_echoes(1) }
  :: d_step { receive_echoes(2) }
  :: d_step { can_reach(collector, 0) -> leader_round = round }
  :: d_step {
       collector_view < view ->
       collector_view = view;
       connected_rounds[0] = 0; connected_rounds[1] = 0; connected_rounds[2] = 0;
       live_rounds[0] = 0; live_rounds[1] = 0; live_rounds[2] = 0;
       leader_round = 0
     }
  :: d_step {
       is_started && bound_round == 0 && can_bind_request && can_reach(primary, collector) ->
#ifdef ANY_RECEIPT
       is_connected = true;
#endif
#ifdef ROUND_IN_FLIGHT
       bound_round = round
#else
       bound_round = round + 1
#endif
     }
  :: d_step {
       bound_round > 0 ->
       is_connected = is_connected || leader_round >= bound_round || have_all_echoed(connected_rounds);
       is_live = is_live || have_all_echoed(live_rounds)
     }

  /* The leader's receipt, and the primary's own round. */
  :: d_step { is_started && can_reach(primary, 0) -> is_connected = true }
  :: d_step {
       is_started ->
       is_connected = is_connected || holds_for_all_groups(shows_connection, primary, view);
       is_live = is_live || holds_for_all_groups(shows_liveness, primary, view)
     }

  :: d_step {
       can_ask_groups && can_confirm_groups && is_ticket_accepted ->
#ifdef CLIENT_CONNECTS
       is_connected = true;
#endif
       is_confirmed_by_client = true
     }

  :: d_step {
       is_started && is_connected && can_reach(primary, get_partner(primary, view)) ->
       is_committed = true;
       assert(is_with_leader(primary) ||
              !(is_whole_with_leader(0) || is_whole_with_leader(1) || is_whole_with_leader(2)))
     }
  :: d_step { is_committed && (is_live || is_confirmed_by_client) -> assert(stopped_nodes == 0) }
  od
}
