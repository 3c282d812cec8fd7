#pragma once

#include "client/client_state.h"
#include "protocol/messages.h"

namespace seamgrid {

/// What a client can do with a stream by its name, without opening it. None of this fences its producer or
/// its consumer. The methods block and throw as `Client`'s do.
class StoredStream {
 public:
  StoredStream(std::shared_ptr<ClientState> client, StreamName name)
      : client_(std::move(client)), name_(std::move(name)) {}

  std::optional<StreamRecord> find(const Timeout& timeout = {Clock::now(), Client::kCatalogTimeout}) const;
  /// As a node knows it after looking for the stream.
  ClusterVersion cluster_version(const Timeout& timeout) const;
  /// See `Client::check_stream`.
  bool check(const std::function<void(const wire::Glance&)>& check) const;
  /// The notes (rounds/notes.h) of the batches that the glance's cursor still needs, and perhaps of later
  /// ones. Nothing if the replicas don't give them, as when the stream's consumer has read on meanwhile.
  std::optional<std::vector<Blob>> notes_up_to(const wire::Glance& glance) const;
  /// See `Client::delete_stream`.
  void remove(Duration timeout) const;

  // Its side streams only keep a model each: see rounds/named_model.h.

  std::optional<StreamRecord> find_side(uint32_t side) const;
  /// Creates one, unless it exists with that model, and gives the model to this stream's replicas.
  void create_side(uint32_t side, const Model& model) const;
  /// Leaves any other that has taken its name since it was found.
  void remove_side(const StreamRecord& found) const;

 private:
  std::shared_ptr<ClientState> client_;
  StreamName name_;
};

}  // namespace seamgrid
