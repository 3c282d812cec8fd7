#include "node/batch_models.h"

#include "base/error.h"

namespace seamgrid {
namespace {

constexpr Duration kRetryAfter = std::chrono::milliseconds(500);

}  // namespace

BatchModels::BatchModels(const Parts& parts, const StreamRecord& stream,
                         std::shared_ptr<const ReadyModel> own, std::function<void()> on_answer)
    : parts_(parts),
      user_(stream.user),
      stream_(stream.name),
      own_(std::move(own)),
      on_answer_(std::move(on_answer)),
      retry_(parts.loop.make_timer([this] { look_for(nullptr); })) {}

std::shared_ptr<const ReadyModel> BatchModels::of(const RoundBatch& batch) {
  const std::optional<NamedModel> named = named_model(batch);
  if (!named) return own_;
  if (!is_looking_ && named != wanted_) {
    check_model_id(named->id);
    wanted_ = named;
    is_looking_ = true;
    look_for(nullptr);
  }
  if (is_looking_) return nullptr;
  if (!found_) throw Error("the new noise of round {} can't be used: {}", batch.extent.first.round, refusal_);
  return found_;
}

void BatchModels::look_for(const ReadyModels::Source& source) {
  parts_.models.get(
      wanted_->id, source,
      [this, weak = weak_from_this(), asks_peers = bool(source)](const ReadyModels::Result& result) {
        const auto self = weak.lock();
        if (!self) return;
        if (!result.model) return asks_peers ? retry_->set(parts_.loop.now() + kRetryAfter) : ask_catalog();
        answer(has_same_edges(own_->model, result.model->model) ? result.model : nullptr,
               "its model has other edges");
      });
}

void BatchModels::ask_catalog() {
  const std::string name = side_stream_name(stream_, wanted_->side);
  parts_.control.find_stream(user_, name, [this, weak = weak_from_this(), name](const CatalogResult& result) {
    const auto self = weak.lock();
    if (!self) return;
    if (result.outcome == CatalogResult::Outcome::kUnavailable)
      return retry_->set(parts_.loop.now() + kRetryAfter);
    if (!result.stream || result.stream->model_id != wanted_->id)
      return answer(nullptr, fmt::format("the stream \"{}\", which kept it, was deleted", name));
    look_for(parts_.peers.source_of_model(*result.stream));
  });
}

void BatchModels::answer(std::shared_ptr<const ReadyModel> model, std::string refusal) {
  is_looking_ = false;
  found_ = std::move(model);
  refusal_ = std::move(refusal);
  on_answer_();
}

}  // namespace seamgrid
