#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace seamgrid {

class TomlTable;

/// One value of a TOML file. Each accessor throws an `Error` with the file, the line and the key if the value
/// has another type or is out of range.
class TomlValue {
 public:
  bool is_text() const;
  bool is_list() const;
  bool is_table() const;

  std::string text() const;
  bool flag() const;
  int64_t integer(int64_t least, int64_t most) const;
  /// Takes integers too.
  double number(double least, double most) const;
  std::vector<TomlValue> list() const;
  /// Any value, as JSON.
  std::string json() const;
  /// Refuses any key that isn't among `keys`, which are in lower case.
  TomlTable table(std::initializer_list<std::string_view> keys) const;

  /// Throws "FILE:LINE: `KEY` " followed by `cause`.
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  friend class TomlTable;
  struct Place;
  explicit TomlValue(Place place);

  std::shared_ptr<const Place> place_;
};

/// A table whose keys have been checked. They match in any letter case.
class TomlTable {
 public:
  /// Refuses any top-level key that isn't among `keys`.
  static TomlTable read(const Path& file, std::initializer_list<std::string_view> keys);
  /// For a file with a `version` key, which is checked before the other keys are.
  static TomlTable read(const Path& file, int64_t version, std::initializer_list<std::string_view> keys);

  std::optional<TomlValue> find(std::string_view key) const;
  /// Throws if the key is missing.
  TomlValue at(std::string_view key) const;
  /// The whole file, as it was read.
  const std::string& file_text() const;

  /// Throws "FILE:LINE: " followed by `cause`.
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  friend class TomlValue;
  explicit TomlTable(TomlValue value) : value_(std::move(value)) {}
  static TomlValue parse(const Path& file, std::initializer_list<std::string_view> keys);

  TomlValue value_;
};

/// `text` as a TOML string, quotes included.
std::string toml_quoted(std::string_view text);

}  // namespace seamgrid
