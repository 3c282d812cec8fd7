#include "model/stored_form.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/error.h"

namespace seamgrid {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<ModelHeader> && sizeof(ModelHeader) % 8 == 0);
static_assert(std::has_unique_object_representations_v<Edge>);
static_assert(std::has_unique_object_representations_v<ModelTraits>);
static_assert(std::has_unique_object_representations_v<Partner> && sizeof(Backer) == 8);

constexpr size_t kAlignment = 8;
size_t padded(size_t size) { return (size + kAlignment - 1) / kAlignment * kAlignment; }

template <class T>
void append_array(const std::vector<T>& items, Bytes& out) {
  const auto count = std::bit_cast<std::array<uint8_t, 8>>(uint64_t{items.size()});
  out.insert(out.end(), count.begin(), count.end());
  const ByteView bytes = raw_bytes(items);
  out.insert(out.end(), bytes.begin(), bytes.end());
  out.resize(padded(out.size()));
}

template <class T>
void take_array(ByteView& rest, std::span<const T>& items) {
  uint64_t count = 0;
  if (rest.size() < sizeof count) throw Error("the compiled model is cut short");
  std::memcpy(&count, rest.data(), sizeof count);
  rest = rest.subspan(sizeof count);
  if (count > rest.size() / sizeof(T) || padded(count * sizeof(T)) > rest.size()) {
    throw Error("the compiled model is cut short");
  }
  items = {reinterpret_cast<const T*>(rest.data()), count};
  rest = rest.subspan(padded(items.size_bytes()));
}

void take_kind_of_version_1(ByteView& rest, RoundKind& kind) {
  take_array(rest, kind.edges);
  take_array(rest, kind.version1.first_edge);
  take_array(rest, kind.likely_edges);
  take_array(rest, kind.version1.first_partner);
  take_array(rest, kind.version1.partners);
  take_array(rest, kind.points);
  take_array(rest, kind.defect_chances);
}

ModelTraits take_traits(ByteView& rest) {
  std::span<const ModelTraits> traits;
  take_array(rest, traits);
  if (traits.size() != 1) throw Error("the compiled model is damaged: its traits are missing");
  return traits[0];
}

ModelHeader read_header(ByteView bytes) {
  ModelHeader header;
  if (bytes.size() < sizeof header ||
      std::memcmp(bytes.data(), kModelMagic.data(), kModelMagic.size()) != 0) {
    throw Error("these bytes are not a compiled model");
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.version < 1 || header.version > kHighestModelVersion) {
    throw Error(
        "the compiled model has format version {}, but this program reads versions 1 to {}; compile it again",
        header.version, kHighestModelVersion);
  }
  return header;
}

Model with_header(ByteView bytes, const ModelHeader& header) {
  Bytes changed(bytes.begin(), bytes.end());
  std::memcpy(changed.data(), &header, sizeof header);
  return Model(Blob(std::move(changed)));
}

}  // namespace

Blob store_model(const ModelParts& parts) {
  ModelHeader header = parts.header;
  header.kind_count = parts.kinds.size();
  Bytes out(sizeof header);
  std::memcpy(out.data(), &header, sizeof header);

  std::vector<uint64_t> slot_starts{0};
  for (const uint32_t kind : parts.slot_kinds)
    slot_starts.push_back(slot_starts.back() + parts.kinds[kind].detectors());
  append_array(std::vector{parts.traits}, out);
  append_array(parts.slot_kinds, out);
  append_array(slot_starts, out);
  append_array(parts.observable_sets, out);
  for (const KindArrays& kind : parts.kinds)
    for_each_array(kind, [&](const auto& items) { append_array(items, out); });
  if (std::ranges::any_of(parts.kinds, [](const KindArrays& kind) { return !kind.rivals.empty(); })) {
    for (const KindArrays& kind : parts.kinds) append_array(kind.rivals, out);
  }
  return Blob(std::move(out));
}

Model Model::trusted(Blob bytes) {
  if (reinterpret_cast<uintptr_t>(bytes.view().data()) % kAlignment != 0) {
    bytes = Blob(Bytes(bytes.view().begin(), bytes.view().end()));
  }
  const ModelHeader header = read_header(bytes.view());
  Model model;
  model.bytes_ = std::move(bytes);
  model.version_ = header.version;
  if (header.version >= kSteeredVersion) model.steering_ = header.steering;
  model.is_matched_ =
      header.version == kMatchedVersion || (model.is_revised() && header.revised.is_matched != 0);
  model.folding_ = header.folding;
  model.windowing_ = header.windowing;
  model.source_length_ = header.source_length;
  model.has_one_length_ = header.has_one_length != 0 || header.folding.period == 0;
  model.observable_count_ = header.observable_count;
  model.observable_set_count_ = header.observable_set_count;
  model.constant_observables_ = header.constant_observables;

  ByteView rest = model.bytes_.view().subspan(sizeof header);
  const ModelTraits traits = header.version == 1 ? ModelTraits{.backer_reach = 1} : take_traits(rest);
  model.parts_ = traits.parts;
  model.backer_reach_ = traits.backer_reach;
  take_array(rest, model.slot_kinds_);
  take_array(rest, model.slot_starts_);
  take_array(rest, model.observable_sets_);
  for (uint32_t index = 0; index < header.kind_count; index++) {
    RoundKind& kind = model.kinds_.emplace_back();
    if (header.version == 1) {
      take_kind_of_version_1(rest, kind);
    } else {
      for_each_array(kind, [&](auto& items) { take_array(rest, items); });
    }
    kind.detectors = kind.points.size();
  }
  model.size_without_rivals_ = model.bytes_.size() - rest.size();
  if (header.version != 1 && !rest.empty()) {
    size_t rivals = 0;
    for (RoundKind& kind : model.kinds_) {
      take_array(rest, kind.rivals);
      rivals += kind.rivals.size();
    }
    if (rivals == 0) throw Error("the compiled model has empty arrays after its end");
  }
  if (!rest.empty()) throw Error("the compiled model has {} bytes after its end", rest.size());
  return model;
}

Model Model::with_windowing(Windowing windowing) const {
  ModelHeader header = read_header(bytes_.view());
  header.windowing = windowing;
  header.revised.narrow_cores = 0;
  return with_header(bytes_.view(), header);
}

Model Model::steered(Steering steering) const {
  if (!suits_kernel() || steering_ != Steering::kNone)
    throw Error("only a model that was compiled from an error model can take other weights in each round");
  ModelHeader header = read_header(bytes_.view());
  header.version = kSteeredVersion;
  header.revised = {};
  header.steering = steering;
  return with_header(bytes_.view(), header);
}

}  // namespace seamgrid
