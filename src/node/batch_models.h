#pragma once

#include "node/parts.h"
#include "rounds/named_model.h"

namespace seamgrid {

/// Gets the models that a stream's batches name (rounds/named_model.h), one at a time.
class BatchModels : public std::enable_shared_from_this<BatchModels> {
 public:
  /// `on_answer` is called when `of` is worth asking again.
  BatchModels(const Parts& parts, const StreamRecord& stream, std::shared_ptr<const ReadyModel> own,
              std::function<void()> on_answer);

  /// The model of a batch that has rounds, or null while that is on its way. Throws `Error` if it never will
  /// be.
  std::shared_ptr<const ReadyModel> of(const RoundBatch& batch);

 private:
  void look_for(const ReadyModels::Source& source);
  void ask_catalog();
  void answer(std::shared_ptr<const ReadyModel> model, std::string refusal);

  const Parts& parts_;
  const std::string user_;
  const std::string stream_;
  const std::shared_ptr<const ReadyModel> own_;
  const std::function<void()> on_answer_;
  const std::unique_ptr<Timer> retry_;
  std::optional<NamedModel> wanted_;
  bool is_looking_ = false;  ///< Invariant: `wanted_` doesn't change meanwhile.
  std::shared_ptr<const ReadyModel> found_;
  std::string refusal_;
};

}  // namespace seamgrid
