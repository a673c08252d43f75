#include "client/schema_change_call.h"

#include "client/client_components.h"
#include "common/errors.h"
#include "tessdb/limits.h"

namespace tessdb {

void SchemaChangeCall::start(const ChangeRequest& request, TransactionCallback callback,
                             SessionOwner id_owner) {
  reset(std::move(callback), nullptr, id_owner);
  target.deadline = client_.context.compute_deadline();
  encoded_change_ = encode_to_string(request.change);
  options_ = request.options;
  start_time_ = client_.context.now;
  if (encoded_change_.size() > kMaxCatalogSize) {
    return abandon(make_error(ErrorCode::kLimitExceeded,
                              "the schema change's size is {} bytes; expected at most {}",
                              encoded_change_.size(), kMaxCatalogSize));
  }
  // The catalog arrives with the view and an epoch, which the transaction ID needs.
  client_.catalog.is_valid() ? handle_catalog_refresh() : client_.catalog.wait_for_refresh(*this);
}

void SchemaChangeCall::handle_catalog_refresh() {
  create_id(client_.router.choose_online_partition());
  client_.dispatcher.submit(*this);
}

void SchemaChangeCall::append_transaction(Buffer& output, const RequestHeader& header,
                                          WorkerLink& /*link*/) {
  if (std::exchange(was_sent_, true)) {
    options_.age_milliseconds = (client_.context.now - start_time_) / 1ms;
  }
  const bool has_options =
      !options_.is_empty() && client_.views.get_view().value().active_version >= kVersion6;
  const std::string payload = encoded_change_ + (has_options ? encode_to_string(options_) : "");
  append_frame(output, SchemaChangeRequest{header, get_identity(), {payload}});
}

void SchemaChangeCall::release() {
  client_.schema_changes.remove_if([this](const SchemaChangeCall& call) { return &call == this; });
}

}  // namespace tessdb
