#include "sweep/metadata.h"

#include <charconv>
#include <cmath>
#include <set>
#include <sstream>

#include "base/error.h"

namespace seamgrid {
namespace {

template <class Number>
std::optional<Number> number_in(std::string_view text) {
  Number number{};
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (failure != std::errc() || end != text.data() + text.size() || !std::isfinite(number))
    return std::nullopt;
  return number;
}

}  // namespace

nlohmann::json metadata_in_name(const Path& file) {
  auto metadata = nlohmann::json::object();
  std::istringstream terms(file.stem());
  for (std::string term; std::getline(terms, term, ',');) {
    const size_t equals = term.find('=');
    if (equals == 0 || equals == std::string::npos)
      throw Error("the name {} is not of the form d=5,p=0.01.stim", file.filename().string());
    const std::string text = term.substr(equals + 1);
    nlohmann::json& value = metadata[term.substr(0, equals)] = text;
    if (const auto number = number_in<double>(text)) value = *number;
    if (const auto whole = number_in<int64_t>(text)) value = *whole;
  }
  return metadata;
}

void check_metadata(const nlohmann::json& metadata, bool of_built_in_circuit) {
  const std::set<std::string> ours{
      "user",    "file",       "noise_id",  "observables", "core",         "buffer",      "rule",
      "decoder", "superseded", "strong_id", "shots",       "errors",       "discards",    "observable_errors",
      "flag",    "estimator",  "versus",    "decoder_dem", "postselected", "decoding_id", "unchecked_rounds"};
  const std::set<std::string> circuits{"d",     "modules", "rounds", "p_bulk",     "p_seam",     "basis",
                                       "noise", "seam",    "p_wait", "link_every", "p_link_loss"};
  constexpr size_t kMostBytes = 127 << 10;  // sinter reads 128 KiB, and the results add keys of their own.
  if (const size_t bytes = metadata.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace).size();
      bytes > kMostBytes)
    throw Error("it has {} bytes, and a row of stats.csv has room for {}", bytes, kMostBytes);
  for (const auto& [key, value] : metadata.items()) {
    if (ours.contains(key) || key.starts_with("per_shot") || key.starts_with("per_round") ||
        (of_built_in_circuit && circuits.contains(key))) {
      throw Error("the results have a key `{}` of their own; give yours another name", key);
    }
  }
}

}  // namespace seamgrid
