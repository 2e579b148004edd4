#include "rtp/sdp_file.h"

#include <fstream>

#include "io/descriptor.h"

namespace framelock::rtp {
namespace {

constexpr Duration kSlowWrite = 2s;

/// A reader never sees half a file. Throws std::system_error.
void replace_file(const std::filesystem::path& file, const std::string& text, Id writer) {
  std::filesystem::create_directories(file.parent_path());
  // Twins on one machine write the same file.
  const std::filesystem::path draft =
      file.string() + "." + std::to_string(static_cast<std::uint32_t>(writer));
  checked((std::ofstream(draft) << text << std::flush) ? 0 : -1, "cannot write " + file.string());
  std::filesystem::rename(draft, file);
}

}  // namespace

void SdpFile::write(MonoTime now, ServiceThread& disk, const std::filesystem::path& file,
                    const std::string& text, Id writer) {
  if (text == text_) return;
  file_ = file;
  text_ = text;
  asked_at_ = now;
  const auto outcome = std::make_shared<std::promise<std::string>>();
  outcome_ = outcome->get_future();
  disk.post([outcome, file, text, writer] {
    try {
      replace_file(file, text, writer);
      outcome->set_value({});
    } catch (const std::system_error& error) {
      outcome->set_value(error.what());
    }
  });
}

std::string SdpFile::error(MonoTime now) {
  if (!outcome_.valid()) return error_;
  if (outcome_.wait_for(0s) == std::future_status::ready) {
    error_ = outcome_.get();
    if (!error_.empty()) text_.clear();
  } else if (now >= asked_at_ + kSlowWrite) {
    error_ = "cannot write " + file_.string() + ": its disk does not answer";
  }
  return error_;
}

}  // namespace framelock::rtp
