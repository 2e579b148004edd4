#include "io/time_note.h"

#include <fmt/core.h>

#include <fstream>

#include "show/private_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// Far less than the two minutes for which a noted time is good.
constexpr Duration kNotePeriod = 10s;

struct Note {
  std::string boot;  ///< Each has a monotonic clock of its own.
  Timebase timebase;
};

std::string text_of(const std::filesystem::path& file) {
  std::ifstream bytes(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(bytes), {}};
}

std::string this_boot() { return text_of("/proc/sys/kernel/random/boot_id"); }

}  // namespace

TimeNote::TimeNote(const std::filesystem::path& notes, const Show& show, Id self)
    : file_(notes / fmt::format("time-{:08x}-{:08x}", static_cast<std::uint32_t>(id_of(show.name)),
                                static_cast<std::uint32_t>(self))) {}

Timebase TimeNote::read() const {
  std::error_code unknown;
  const std::string text = std::filesystem::is_regular_file(file_, unknown) ? text_of(file_) : "";
  const auto note = decode<Note>(Buffer(text.begin(), text.end()));
  return note && !note->boot.empty() && note->boot == this_boot() ? note->timebase : Timebase{};
}

void TimeNote::follow(const Timebase& timebase) {
  const bool is_noted = noted_.is_proven && timebase.lock == noted_.lock &&
                        timebase.mono_origin < noted_.mono_origin + kNotePeriod;
  if (!timebase.is_proven || is_noted) return;
  noted_ = timebase;
  saver_.save("The show time for the next start", [file = file_, timebase] {
    const Buffer bytes = encode(Note{this_boot(), timebase});
    write_private_file(file, std::string(bytes.begin(), bytes.end()));
  });
}

}  // namespace framelock
