#include "control/text_table.h"

#include <fmt/format.h>

#include "base/printable.h"

namespace seamgrid {
namespace {

std::string cell_text(const nlohmann::ordered_json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return printable(value.get<std::string>());
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  return value.dump();
}

}  // namespace

std::string text_table(const nlohmann::ordered_json& rows, const std::vector<std::string>& keys) {
  std::vector<std::vector<std::string>> lines{keys};
  for (const auto& row : rows) {
    lines.emplace_back();
    for (const std::string& key : keys) lines.back().push_back(cell_text(row.at(key)));
  }
  std::vector<size_t> widths(keys.size());
  for (const auto& line : lines) {
    for (size_t column = 0; column < keys.size(); ++column) {
      widths[column] = std::max(widths[column], line[column].size());
    }
  }
  std::string text;
  for (const auto& line : lines) {
    for (size_t column = 0; column < keys.size(); ++column) {
      text += fmt::format("{:<{}}  ", line[column], widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string json_text(const nlohmann::ordered_json& value) {
  return value.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::ordered_json::error_handler_t::replace) + "\n";
}

}  // namespace seamgrid
