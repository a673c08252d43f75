/* The move of one partition from a source primary to a target node, while views change the terms of
 * both groups and reach each node late. Record n closes epoch n. The target's other partitions close
 * epochs independently, and the leader may use any report that the target has sent.
 *
 * The properties hold from the view that changes the owner: the target has every acknowledged
 * record (P1, P5), and its disk restores the watermark (P2).
 *
 * Each variant removes one rule and must violate a property.
 * variant READY_WITHOUT_REQUIREMENT: the source reports the target ready but commits without it.
 * variant READY_WHILE_BEHIND: the source does not wait for the records before the requirement.
 * variant OLD_SOURCE_REPORT: the view accepts the source's report from an earlier term.
 * variant OWNER_ACKNOWLEDGES: the new owner still acknowledges the source's records.
 * variant OLD_TARGET_REPORT: the view accepts the target's report from earlier terms.
 * variant WATERMARK_IGNORES_COPY: the target's reports do not include the copied partition.
 * variant COUNTS_LAGGING_COPY: they include it although an earlier report was ahead of it.
 * variant CHECKPOINT_ABOVE_WATERMARK: the target is ready before its copy restores the watermark.
 */

#define MAX_RECORD_COUNT 3
#define MAX_VIEW 3
#define minimum(left, right) ((left) < (right) -> (left) : (right))

typedef View {
  byte number;
  byte source_term;
  byte target_term;
  bool is_moved
}

View chosen, source_view, target_view;
byte watermark;

byte appended, committed, acknowledged, source_ready_term = 255;
bool requires_target;

bool has_copy, is_counted;
byte received, first_restorable, synced, other_closed, highest_reported;
byte ready_source_term = 255, ready_target_term = 255;

inline install_view(installed) {
  installed.number = chosen.number;
  installed.source_term = chosen.source_term;
  installed.target_term = chosen.target_term;
  installed.is_moved = chosen.is_moved
}

#ifdef READY_WITHOUT_REQUIREMENT
#define is_source_ready (acknowledged >= committed)
#elif defined(READY_WHILE_BEHIND)
#define is_source_ready requires_target
#else
#define is_source_ready (requires_target && acknowledged >= committed)
#endif

#ifdef OLD_SOURCE_REPORT
#define has_source_report (source_ready_term != 255)
#else
#define has_source_report (source_ready_term == chosen.source_term)
#endif

#ifdef OLD_TARGET_REPORT
#define has_target_report (ready_target_term != 255)
#else
#define has_target_report \
  (ready_source_term == chosen.source_term && ready_target_term == chosen.target_term)
#endif

#ifdef WATERMARK_IGNORES_COPY
#define reported_closed other_closed
#else
#define reported_closed (is_counted -> minimum(other_closed, synced) : other_closed)
#endif

#ifdef COUNTS_LAGGING_COPY
#define may_count has_copy
#else
#define may_count (has_copy && synced >= highest_reported)
#endif

#ifdef CHECKPOINT_ABOVE_WATERMARK
#define is_target_ready is_counted
#else
#define is_target_ready (is_counted && first_restorable <= watermark)
#endif

active proctype run_cluster() {
  do
  :: atomic {
      if
      /* The source. */
      :: !source_view.is_moved && appended < MAX_RECORD_COUNT -> appended++
      :: !source_view.is_moved && committed < appended &&
         (!requires_target || acknowledged > committed) -> committed++
      :: requires_target = true
      :: has_copy && is_source_ready -> source_ready_term = source_view.source_term
      :: source_view.number < chosen.number ->
        requires_target = requires_target && source_view.source_term == chosen.source_term;
        install_view(source_view)

      /* The target. */
      :: !has_copy ->
        has_copy = true;
        received = committed;
        acknowledged = committed;
        first_restorable = committed;
        synced = committed
      :: has_copy && !target_view.is_moved && received < appended ->
        received++;
        acknowledged = received
#ifdef OWNER_ACKNOWLEDGES
      :: target_view.is_moved -> acknowledged = appended
#endif
      :: has_copy && synced < minimum(received, committed) -> synced++
      :: other_closed < MAX_RECORD_COUNT -> other_closed++
      :: reported_closed > highest_reported -> highest_reported = reported_closed
      :: may_count -> is_counted = true
      :: is_target_ready ->
        ready_source_term = target_view.source_term;
        ready_target_term = target_view.target_term
      :: target_view.number < chosen.number ->
        is_counted = is_counted && chosen.is_moved;
        install_view(target_view)

      /* The leader. */
      :: watermark < minimum(committed, highest_reported) -> watermark++
      :: !chosen.is_moved && chosen.number < MAX_VIEW ->
        chosen.number++;
        if
        :: chosen.source_term = chosen.number
        :: chosen.target_term = chosen.number
        :: has_source_report && has_target_report ->
          chosen.source_term = chosen.number;
          chosen.target_term = chosen.number;
          chosen.is_moved = true
        fi
      fi;
      assert(!chosen.is_moved ||
             (received >= committed && first_restorable <= watermark && watermark <= synced))
    }
  od
}
