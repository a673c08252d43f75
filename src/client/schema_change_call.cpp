#include "client/schema_change_call.h"

#include "client/client_components.h"
#include "common/errors.h"
#include "tessdb/limits.h"

namespace tessdb {

void SchemaChangeCall::start(const CatalogChange& change, TransactionCallback callback,
                             SessionOwner id_owner) {
  reset(std::move(callback), nullptr, id_owner);
  target.deadline = client_.context.compute_deadline();
  encoded_change_ = encode_to_string(change);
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
  append_frame(output, SchemaChangeRequest{header, get_identity(), {encoded_change_}});
}

void SchemaChangeCall::release() {
  client_.schema_changes.remove_if([this](const SchemaChangeCall& call) { return &call == this; });
}

}  // namespace tessdb
