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
  encoded_options_ = request.options.is_empty() ? "" : encode_to_string(request.options);
  if (encoded_change_.size() > kMaxCatalogSize) {
    return abandon(make_error(ErrorCode::kLimitExceeded,
                              "the schema change's size is {} bytes; expected at most {}",
                              encoded_change_.size(), kMaxCatalogSize));
  }
  // The catalog arrives with the view and an epoch, which the transaction ID needs.
  client_.catalog.is_valid() ? handle_catalog_refresh() : client_.catalog.wait_for_refresh(*this);
}

void SchemaChangeCall::handle_catalog_refresh() {
  if (client_.views.get_view().value().active_version >= kVersion6) {
    encoded_change_ += std::exchange(encoded_options_, {});
  }
  create_id(client_.router.choose_online_partition());
  client_.dispatcher.submit(*this);
}

void SchemaChangeCall::append_transaction(Buffer& output, const RequestHeader& header,
                                          WorkerLink& /*link*/) {
  append_frame(output, SchemaChangeRequest{header, get_identity(), {encoded_change_}});
}

void SchemaChangeCall::release() {
  client_.schema_changes.remove_if([this](const SchemaChangeCall& call) { return &call == this; });
}

}  // namespace tessdb
