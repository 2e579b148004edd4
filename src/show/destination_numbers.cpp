#include "show/destination_numbers.h"

#include <fmt/core.h>

#include <sstream>

#include "show/private_file.h"
#include "show/setting.h"

namespace framelock {
namespace {

/// One line of the file.
struct Entry {
  std::uint32_t flow = 0;
  std::string to;
  std::string from;
  int number = 0;
};

std::vector<Entry> read_entries(const std::string& text) {
  std::vector<Entry> entries;
  std::istringstream lines(text);
  for (Entry entry; lines >> entry.flow >> entry.to >> entry.from >> entry.number;) entries.push_back(entry);
  return entries;
}

/// With no numbers yet.
std::vector<Entry> entries_of(const Delivery& delivery) {
  std::vector<Entry> entries;
  for (const RtpOutput& rtp : delivery.rtp) {
    entries.push_back({static_cast<std::uint32_t>(rtp.flow), rtp.layers.front().to_string(),
                       rtp.from ? rtp.from->ip_string() : "any"});
  }
  return entries;
}

void give_numbers(std::vector<Entry>& entries, const std::vector<Entry>& earlier) {
  const auto is_free = [&](std::uint32_t flow, int number) {
    return std::ranges::none_of(
        entries, [&](const Entry& other) { return other.flow == flow && other.number == number; });
  };
  const auto inherit = [&](const auto& is_heir) {
    for (Entry& entry : entries) {
      for (const Entry& old : earlier) {
        if (entry.number == 0 && old.flow == entry.flow && is_heir(entry, old) &&
            is_free(old.flow, old.number))
          entry.number = std::max(old.number, 0);
      }
    }
  };
  inherit([](const Entry& entry, const Entry& old) { return entry.to == old.to && entry.from == old.from; });
  inherit([](const Entry& entry, const Entry& old) { return entry.to == old.to; });
  inherit([](const Entry& /*entry*/, const Entry& /*old*/) { return true; });
  for (Entry& entry : entries) {
    for (int number = 1; entry.number == 0; ++number) {
      if (is_free(entry.flow, number)) entry.number = number;
    }
  }
}

/// Empty if it cannot be read, which numbers them by their places in the show file.
std::string text_in(const std::filesystem::path& file) try {
  return read_text_file(file);
} catch (const InputError&) {
  return "";
}

}  // namespace

ShowPtr DestinationNumbers::apply(const ShowPtr& show) {
  if (show->nodes.at(self_).role != Role::kReceiver) return show;
  // Twins on one machine write the same SDP files, so both go by the first's leg, and share this file.
  const std::vector<Id> twins = show->nodes.at(self_).with_twin();
  const std::filesystem::path file =
      folder_ / fmt::format("{:08x}-{:08x}.destinations", static_cast<std::uint32_t>(id_of(show->name)),
                            static_cast<std::uint32_t>(twins.front()));
  const std::vector<Entry> earlier = read_entries(last_ ? *last_ : text_in(file));

  auto numbered = std::make_shared<Show>(*show);
  std::string text;
  for (auto& [id, output] : numbered->outputs) {
    const Delivery* const first = output.delivery_to(twins.front());
    if (first == nullptr) continue;
    std::vector<Entry> entries = entries_of(*first);
    give_numbers(entries, earlier);
    for (const Entry& entry : entries)
      text += fmt::format("{} {} {} {}\n", entry.flow, entry.to, entry.from, entry.number);
    for (Delivery& delivery : output.deliveries) {
      if (std::ranges::count(twins, delivery.receiver) == 0) continue;
      for (std::size_t index = 0; index < delivery.rtp.size(); ++index)
        delivery.rtp[index].set_number(entries.at(index).number);
    }
  }

  last_ = text;
  saver_([file, text] {
    if (text != text_in(file)) write_private_file(file, text);
  });
  return numbered;
}

}  // namespace framelock
