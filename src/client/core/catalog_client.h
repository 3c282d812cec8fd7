#pragma once

#include "client/core/requests.h"
#include "model/model.h"

namespace seamgrid {

/// Creates streams and moves their models. Each takes several requests, and retries until the timeout.
class CatalogClient {
 public:
  CatalogClient(Loop& loop, Links& links, Requests& requests)
      : loop_(loop), links_(links), requests_(requests) {}

  /// Creates the stream, or finds it. One node gets the model, and the replicas fetch it from there. That
  /// node may fail first, so this goes on seeing that some node has it: keep it until the stream's producer
  /// is open.
  Pending create(StreamRecord wanted, Blob model, Timeout timeout, Callback<StreamRecord> done);
  /// The stream that has this head's name now, and its sets.
  Pending find_striped(const StreamRecord& head, Callback<wire::Response> done);
  Pending download_model(const StreamRecord& stream, Timeout timeout, Callback<Model> done);
  /// Sees that some node has the model of a stream that exists.
  Pending supply_model(const StreamRecord& stream, Blob model, Timeout timeout,
                       Callback<std::monostate> done);
  /// Sees that a majority of a program's replicas have saved the model of its side stream.
  Pending spread_model(const StreamRecord& program, const StreamRecord& side, Blob model, Timeout timeout,
                       Callback<std::monostate> done);

 private:
  class Creation;
  class Download;
  class Supply;
  class Spread;
  struct Upload;

  /// Streams that want the same model on the same node share one transfer.
  Pending upload(NodeId node, const wire::PutModel& model, const Timeout& timeout, ModelTransfer::Done done);

  Loop& loop_;
  Links& links_;
  Requests& requests_;
  std::map<std::pair<NodeId, std::string>, std::weak_ptr<Upload>>
      uploads_;  ///< Under way, by the model's id.
};

}  // namespace seamgrid
