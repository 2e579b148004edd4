#include "tally/tsl.h"

#include <boost/locale/encoding_utf.hpp>

namespace framelock {
namespace {

void add_word(Buffer& bytes, std::size_t value) {
  bytes.push_back(static_cast<std::uint8_t>(value));
  bytes.push_back(static_cast<std::uint8_t>(value >> 8));
}

std::size_t word_at(Bytes bytes, std::size_t at) { return bytes[at] | std::size_t{bytes[at + 1]} << 8; }

Lamp colour_of(std::size_t control) {
  constexpr std::size_t kRedOrAmber = 0b01'01'01;
  constexpr std::size_t kGreen = 0b10'10'10;
  return (control & kRedOrAmber) != 0 ? Lamp::kRed : (control & kGreen) != 0 ? Lamp::kGreen : Lamp::kOff;
}

}  // namespace

std::optional<std::vector<std::pair<std::size_t, Lamp>>> read_tsl(Bytes datagram, std::size_t screen) {
  constexpr std::size_t kHeaderBytes = 6;  // Of a packet, and also of each display in it.
  constexpr std::uint8_t kIsScreenControl = 2;
  constexpr std::size_t kIsControlData = 1 << 15;
  if (datagram.size() < kHeaderBytes || word_at(datagram, 0) + 2 != datagram.size()) return std::nullopt;
  std::vector<std::pair<std::size_t, Lamp>> displays;
  const std::size_t its_screen = word_at(datagram, 4);
  if ((datagram[3] & kIsScreenControl) != 0 || (its_screen != screen && its_screen != kEveryTslDisplay))
    return displays;
  for (Bytes rest = datagram.subspan(kHeaderBytes); !rest.empty();) {
    // The protocol gives control data no length, so nothing after it can be found.
    if (rest.size() >= 4 && (word_at(rest, 2) & kIsControlData) != 0) break;
    if (rest.size() < kHeaderBytes || rest.size() < kHeaderBytes + word_at(rest, 4)) return std::nullopt;
    displays.emplace_back(word_at(rest, 0), colour_of(word_at(rest, 2)));
    rest = rest.subspan(kHeaderBytes + word_at(rest, 4));
  }
  return displays;
}

Buffer tsl_display(std::size_t index, Lamp lamp, const std::string& text) {
  const bool is_ascii = std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
  Buffer letters;
  if (is_ascii) {
    letters.assign(text.begin(), text.end());
  } else {
    for (const char16_t unit : boost::locale::conv::utf_to_utf<char16_t>(text)) add_word(letters, unit);
  }
  constexpr std::size_t kFullBrightness = 3 << 6;
  constexpr std::size_t kAllThreeLamps = 0b01'01'01;
  Buffer bytes;
  add_word(bytes, 10 + letters.size());
  bytes.push_back(0);                 // The version.
  bytes.push_back(is_ascii ? 0 : 1);  // The flag for UTF-16LE.
  add_word(bytes, 0);                 // The screen.
  add_word(bytes, index);
  add_word(bytes, kFullBrightness | kAllThreeLamps * static_cast<std::size_t>(lamp));
  add_word(bytes, letters.size());
  bytes.insert(bytes.end(), letters.begin(), letters.end());
  return bytes;
}

std::vector<Buffer> Displays::set(const Show& show, const std::vector<Id>& sources, const Lamps& lamps,
                                  const IsSure& is_sure) {
  // A display that a reload has left without a camera is kept dark and blank.
  told_.resize(std::max(told_.size(), sources.size()));
  std::vector<Buffer> datagrams;
  for (std::size_t index = 0; index < told_.size(); ++index) {
    const Id source = index < sources.size() ? sources[index] : Id{};
    const Lamp* found = lookup(lamps, source);
    const Lamp lamp = found == nullptr || source == Id{} ? Lamp::kOff : *found;
    Told& told = told_[index];
    const bool was_sure = std::exchange(told.is_sure, is_sure(source, lamp));
    if (!told.is_sure && lamp != Lamp::kRed && told.lamp == Lamp::kOff) continue;
    const bool may_have_timed_out = !was_sure && told.is_sure && lamp != Lamp::kOff;
    if (std::exchange(told.lamp, lamp) != lamp || may_have_timed_out)
      datagrams.push_back(datagram(show, sources, index));
  }
  return datagrams;
}

std::vector<Buffer> Displays::refresh(MonoTime now, Duration period, const Show& show,
                                      const std::vector<Id>& sources) {
  std::vector<Buffer> datagrams;
  if (next_refresh_ < now - period) next_refresh_ = now;
  for (; !told_.empty() && next_refresh_ <= now; next_refresh_ += period / std::ssize(told_)) {
    const std::size_t index = refreshed_++ % told_.size();
    if (told_[index].is_sure) datagrams.push_back(datagram(show, sources, index));
  }
  return datagrams;
}

Buffer Displays::datagram(const Show& show, const std::vector<Id>& sources, std::size_t index) const {
  const bool has_source = index < sources.size() && sources[index] != Id{};
  return tsl_display(index, told_[index].lamp, has_source ? show.name_of(sources[index]) : "");
}

}  // namespace framelock
