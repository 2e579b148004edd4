#include "access/token_keeper.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "access/token_file.h"

namespace framelock {
namespace {

constexpr Duration kCheckPeriod = 100ms;
/// A disk that hangs gives no error.
constexpr int kChecksForAHungDisk = 5s / kCheckPeriod;

/// Changes whenever the file does, or its permissions.
std::array<std::int64_t, 4> version_of(const std::filesystem::path& file) {
  struct stat facts {};
  stat(file.c_str(), &facts);
  return {static_cast<std::int64_t>(facts.st_ino), facts.st_size, facts.st_ctim.tv_sec,
          facts.st_ctim.tv_nsec};
}

/// Leaves in `trouble` why the job failed, or nothing. A failed job is tried again at the next check.
void attempt(Latest<std::string>& trouble, const std::function<void()>& job) {
  try {
    job();
    trouble.publish({});
  } catch (const std::exception& error) {
    if (trouble.get()->empty()) spdlog::error("{}", error.what());
    trouble.publish(error.what());
  }
}

}  // namespace

TokenKeeper::TokenKeeper(Node& node, TokenSync& sync) : node_(node), sync_(sync), config_(node.self()) {
  secrets_.publish(node.show().secrets);
  sync_.on_new_show = [this](const Show& show) { secrets_.publish(show.secrets); };
  sync_.learn({read_token_copy(node.show(), config_)});
  saved_ = sync_.table().get();
  saved_under_ = node_.keyring().bundle().secret;
  noted_ = sync_.withdrawn_everywhere().get();
  if (const auto tokens = read_if_changed()) sync_.learn(*tokens);
  node_.add_reporter([this](Status& status) {
    if (const auto cause = read_trouble_.get(); !cause->empty())
      status.alarm("tokens_unreadable", token_file(*secrets_.get()).filename(), *cause);
    if (const auto cause = save_trouble_.get(); !cause->empty()) {
      status.alarm("tokens_unsaved", config_.name, *cause);
    } else if (checks_since_save_ >= kChecksForAHungDisk) {
      status.alarm("tokens_unsaved", config_.name, "A save has not ended, so the disk may have hung.");
    }
  });
  reader_.every(kCheckPeriod, [this] {
    ++checks_since_save_;
    if (auto tokens = read_if_changed())
      node_.post([&sync = sync_, read = std::move(*tokens)](MonoTime /*now*/) { sync.learn(read); });
  });
  saver_.every(kCheckPeriod, [this] {
    save_if_changed();
    checks_since_save_ = 0;
  });
  reader_.start();
  saver_.start();
}

TokenKeeper::~TokenKeeper() {
  reader_.stop();
  saver_.stop();
  save_if_changed();
}

/// A damaged file leaves the known tokens in force, since locking every operator out would stop the show.
std::optional<KnownTokens> TokenKeeper::read_if_changed() {
  std::optional<KnownTokens> tokens;
  const auto secrets = secrets_.get();
  if (const auto version = version_of(token_file(*secrets)); version != file_version_) {
    attempt(read_trouble_, [&] {
      tokens = read_token_file(*secrets);
      file_version_ = version;
    });
  }
  return tokens;
}

void TokenKeeper::save_if_changed() {
  const Bundle bundle = node_.keyring().bundle();
  const auto table = sync_.table().get();
  const auto everywhere = sync_.withdrawn_everywhere().get();
  attempt(save_trouble_, [&] {
    if (table != saved_ || bundle.secret != saved_under_) write_token_copy(config_, bundle, *table);
    saved_ = table;
    saved_under_ = bundle.secret;
    if (everywhere != noted_) note_withdrawn_everywhere(config_, *everywhere);
    noted_ = everywhere;
  });
}

}  // namespace framelock
