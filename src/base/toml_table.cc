#include "base/toml_table.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>

#include "base/error.h"

namespace seamgrid {
namespace {

constexpr size_t kMaxFileBytes = size_t{16} << 20;
/// toml++ recurses once for each dot in a key, and has no limit of its own.
constexpr size_t kMaxDotsInKey = 16;

/// The place of the last character of the string that starts at `at`.
size_t end_of_string(std::string_view text, size_t at) {
  const char quote = text[at];
  const std::string fence(text.substr(at, 3) == std::string(3, quote) ? 3 : 1, quote);
  for (at += fence.size(); at < text.size() && !text.substr(at).starts_with(fence); ++at) {
    if (quote == '"' && text[at] == '\\') ++at;
  }
  // Quotes just before a triple one belong to the string.
  return fence.size() == 1 ? at : std::min(text.find_first_not_of(quote, at), text.size()) - 1;
}

void check_key_depth(std::string_view text, const Path& file) {
  for (size_t at = 0, dots = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"' || c == '\'') at = end_of_string(text, at);
    if (c == '#') at = std::min(text.find('\n', at), text.size()) - 1;
    if (c == ',' || c == '=' || c == '\n') dots = 0;
    if (c == '.' && ++dots > kMaxDotsInKey) {
      throw Error("{}:{}: a key may have at most {} full stops; does a text lack its quotes?", file.string(),
                  1 + std::ranges::count(text.substr(0, at), '\n'), kMaxDotsInKey);
    }
  }
}

struct Document {
  std::string text;
  toml::table table;
  std::set<std::string> top_keys;  ///< Those that `table` may have.
};

std::string lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), [](unsigned char c) { return std::tolower(c); });
  return result;
}

}  // namespace

struct TomlValue::Place {
  std::shared_ptr<const Document> document;  ///< Owns `node`.
  std::string file;
  const toml::node* node;
  std::string key;

  Place child(const toml::node& value, std::string_view name) const {
    return {document, file, &value, std::string(name)};
  }
  std::string where() const { return fmt::format("{}:{}", file, std::max(node->source().begin.line, 1U)); }
};

TomlValue::TomlValue(Place place) : place_(std::make_shared<const Place>(std::move(place))) {}

bool TomlValue::is_text() const { return place_->node->is_string(); }
bool TomlValue::is_list() const { return place_->node->is_array(); }
bool TomlValue::is_table() const { return place_->node->is_table(); }

std::string TomlValue::json() const {
  std::ostringstream out;
  out << toml::json_formatter(*place_->node);
  return out.str();
}

std::string TomlValue::text() const {
  if (!is_text()) fail("must be a string in quotes");
  return place_->node->as_string()->get();
}

bool TomlValue::flag() const {
  if (!place_->node->is_boolean()) fail("must be true or false");
  return place_->node->as_boolean()->get();
}

int64_t TomlValue::integer(int64_t least, int64_t most) const {
  const std::optional<int64_t> value =
      place_->node->is_number() ? place_->node->value<int64_t>() : std::nullopt;
  if (!value) fail(fmt::format("must be a whole number from {} to {}", least, most));
  if (*value < least || *value > most)
    fail(fmt::format("is {}, but must be from {} to {}", *value, least, most));
  return *value;
}

double TomlValue::number(double least, double most) const {
  const std::optional<double> value = place_->node->value<double>();
  if (!value) fail(fmt::format("must be a number from {} to {}", least, most));
  if (!(*value >= least && *value <= most)) {
    fail(fmt::format("is {}, but must be from {} to {}", *value, least, most));
  }
  return *value;
}

std::vector<TomlValue> TomlValue::list() const {
  if (!is_list()) fail("must be a list");
  std::vector<TomlValue> items;
  for (const toml::node& item : *place_->node->as_array()) {
    items.push_back(TomlValue(place_->child(item, place_->key)));
  }
  return items;
}

TomlTable TomlValue::table(std::initializer_list<std::string_view> keys) const {
  if (!place_->node->is_table()) fail("must be a table");
  std::set<std::string> seen;
  for (const auto& [key, value] : *place_->node->as_table()) {
    const TomlValue entry(place_->child(value, key.str()));
    const std::string name = lower_case(key.str());
    if (std::ranges::find(keys, name) == keys.end()) {
      if (place_->document->top_keys.contains(name))
        entry.fail("is for the whole file, so move it above the first heading in brackets");
      entry.fail(fmt::format("is not a known key; expected one of {}", fmt::join(keys, ", ")));
    }
    if (!seen.insert(name).second) entry.fail("is given twice, in different letter case");
  }
  return TomlTable(*this);
}

void TomlValue::fail(std::string_view cause) const {
  throw Error("{}: `{}` {}", place_->where(), place_->key, cause);
}

TomlValue TomlTable::parse(const Path& file, std::initializer_list<std::string_view> keys) {
  const std::string text(text_of(read_file(file, kMaxFileBytes)));
  check_key_depth(text, file);
  try {
    const auto document =
        std::make_shared<const Document>(Document{text, toml::parse(text), {keys.begin(), keys.end()}});
    return TomlValue({document, file.string(), &document->table, ""});
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
}

TomlTable TomlTable::read(const Path& file, std::initializer_list<std::string_view> keys) {
  return parse(file, keys).table(keys);
}

TomlTable TomlTable::read(const Path& file, int64_t version, std::initializer_list<std::string_view> keys) {
  const TomlValue document = parse(file, keys);
  const TomlValue stated = TomlTable(document).at("version");
  if (const int64_t found = stated.integer(0, INT32_MAX); found != version) {
    stated.fail(fmt::format("is {}, but this program reads version {}", found, version));
  }
  return document.table(keys);
}

std::optional<TomlValue> TomlTable::find(std::string_view key) const {
  for (const auto& [name, value] : *value_.place_->node->as_table()) {
    if (lower_case(name.str()) == key) return TomlValue(value_.place_->child(value, name.str()));
  }
  return std::nullopt;
}

TomlValue TomlTable::at(std::string_view key) const {
  std::optional<TomlValue> value = find(key);
  if (!value) fail(fmt::format("`{}` is missing", key));
  return *value;
}

const std::string& TomlTable::file_text() const { return value_.place_->document->text; }

void TomlTable::fail(std::string_view cause) const { throw Error("{}: {}", value_.place_->where(), cause); }

std::string toml_quoted(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace seamgrid
