#include "access/token_keeper.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "access/token_file.h"
#include "show/secrets.h"

namespace framelock {
namespace {

constexpr Duration kCheckPeriod = 100ms;

/// Changes whenever the file does, or its permissions.
std::array<std::int64_t, 4> version_of(const std::filesystem::path& file) {
  struct stat facts {};
  stat(file.c_str(), &facts);
  return {static_cast<std::int64_t>(facts.st_ino), facts.st_size, facts.st_ctim.tv_sec,
          facts.st_ctim.tv_nsec};
}

}  // namespace

TokenKeeper::TokenKeeper(Node& node, TokenSync& sync)
    : node_(node), sync_(sync), config_(node.self()), mark_(root_marks(node.show(), config_).front()) {
  secrets_.publish(node.show().secrets);
  sync_.on_new_show = [this](const Show& show) { secrets_.publish(show.secrets); };
  sync_.learn({read_token_copy(node.show(), config_)});
  // Withdrawals are saved again at each start, which mends either of their files.
  if (const auto table = sync_.table().get(); table->withdrawn.empty()) saved_ = table;
  noted_ = sync_.withdrawn_everywhere().get();
  if (const auto tokens = read_if_changed()) sync_.learn(*tokens);
  node_.add_reporter([this](Status& status) {
    if (const auto cause = read_trouble_.get(); !cause->empty())
      status.alarm("tokens_unreadable", token_file(*secrets_.get()).filename(), *cause);
    if (const std::string cause = saver_.trouble(); !cause.empty())
      status.alarm("tokens_unsaved", config_.name, cause);
  });
  if (saved_ && !saved_->grants.empty()) watch_copy(*saved_);
  save_if_changed();
  sync_.on_round = [this] { save_if_changed(); };
  reader_.every(kCheckPeriod, [this] {
    if (auto tokens = read_if_changed())
      node_.post([&sync = sync_, read = std::move(*tokens)](MonoTime /*now*/) { sync.learn(read); });
  });
  reader_.start();
}

TokenKeeper::~TokenKeeper() {
  reader_.stop();
  save_if_changed();
}

/// A damaged file leaves the known tokens in force, since locking every operator out would stop the show.
std::optional<KnownTokens> TokenKeeper::read_if_changed() try {
  const auto secrets = secrets_.get();
  const auto version = version_of(token_file(*secrets));
  if (version == file_version_) return std::nullopt;
  KnownTokens tokens = read_token_file(*secrets);
  file_version_ = version;
  read_trouble_.publish({});
  return tokens;
} catch (const std::exception& error) {
  if (read_trouble_.get()->empty()) spdlog::error("{}", error.what());
  read_trouble_.publish(error.what());
  return std::nullopt;
}

void TokenKeeper::save_if_changed() {
  const auto table = sync_.table().get();
  if (std::exchange(saved_, table) != table) save_table();
  const auto everywhere = sync_.withdrawn_everywhere().get();
  if (std::exchange(noted_, everywhere) != everywhere)
    saver_.save("The withdrawals that have spread",
                [this, everywhere] { note_withdrawn_everywhere(config_, *everywhere); });
}

void TokenKeeper::save_table() {
  saver_.save("The tokens", [this] {
    const auto table = sync_.table().get();
    write_token_copy(config_, mark_, *table);
    watch_copy(*table);
  });
}

void TokenKeeper::watch_copy(const TokenTable& table) {
  for (const std::filesystem::path& file : token_copy_files(config_, mark_, table))
    saver_.watch(file, [this] { save_table(); });
}

}  // namespace framelock
