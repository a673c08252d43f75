#pragma once

#include <list>
#include <map>

#include "client/call_scheduler.h"
#include "client/client_core.h"
#include "client/cluster_time.h"
#include "client/epoch_watcher.h"
#include "client/group_confirmer.h"
#include "client/home_selector.h"
#include "client/read_confirmer.h"
#include "client/scan_manager.h"
#include "client/schema_change_call.h"
#include "client/stream/reader_registry.h"
#include "client/value_generator.h"

namespace tessdb {

// The parts of one ClientCore. Each depends only on the ones before it.
struct ClientComponents {
  ClientComponents(const ClientEnvironment& environment, const ClientOptions& options)
      : context{environment.transport, environment.metrics, options,
                std::mt19937_64(environment.random_seed), get_session_owner(environment.user)},
        views(context, environment.seed_nodes),
        hint_cache(environment.hint_cache ? environment.hint_cache
                                          : std::make_shared<HintCache>(options.hint_cache_bytes)) {
  }

  // Requires a view, which a valid catalog implies.
  [[nodiscard]] const Topology& get_topology() const { return views.get_view()->topology; }

  ClientContext context;
  ClusterTime cluster_time;
  ViewTracker views;
  EpochWatcher epochs{context, views};
  ReaderRegistry readers{context, views};
  Router router{context, views};
  Dispatcher dispatcher{context, views, router};
  ReadConfirmer read_confirmer{context, views, router, dispatcher};
  GroupConfirmer group_confirmer{context, views, router, dispatcher};
  SessionManager sessions{context, views, router};
  CatalogCache catalog{context, dispatcher};
  ScanManager scans{context, views, router, dispatcher, catalog};
  ProgramCache programs;
  std::shared_ptr<HintCache> hint_cache;
  HintPrefetcher hint_prefetcher{*hint_cache};
  HomeSelector home_selector;
  // Scratch space that all calls share, so that it stays in the processor's cache.
  BoundProgram bound_program;
  std::optional<ReadTicket> read_ticket;
  TransactionResult reply_result;
  HintResolverPool hint_resolvers{dispatcher, *hint_cache};
  CallScheduler scheduler{*this};
  SequenceAllocator sequences{*this};
  ValueGenerator value_generator{*this};
  std::list<SchemaChangeCall> schema_changes;
  // They run in the first poll from their time on, or when the client is destroyed.
  std::multimap<TimePoint, std::function<void()>> delayed_tasks;
};

}  // namespace tessdb
