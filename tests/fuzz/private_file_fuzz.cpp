// A node's bundle is either refused with an InputError, or can be used. A damaged book of pages gives way to
// a whole one.
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "access/page_folder.h"
#include "access/token_file.h"
#include "fuzz/tiny_show.h"
#include "show/input_error.h"
#include "show/keys/secrets.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// Unlike write_private_file, it does not wait for the disk.
void put(const fs::path& file, std::string_view text) {
  fs::create_directories(file.parent_path());
  std::ofstream(file, std::ios::binary) << text;
  fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write);
}

void fuzz(const std::string& text) {
  static const Scratch scratch;
  static Show show = *TinyShow().show;
  show.secrets = scratch.path();

  put(scratch / hash_token("anna"), text);
  PageFolder(scratch.path()).read(hash_token("anna"));

  const NodeConfig& router = show.nodes.at(id_of("a/r1"));
  put(bundle_file(show, router), text);
  try {
    const Bundle bundle = load_bundle(show, router);
    if (!bundle.derive(show.nodes.at(id_of("v1")).key())) std::abort();
    load_next_bundle(show, router, Bundle{});
  } catch (const InputError&) {
    return;
  }
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz({data, data + size});
  return 0;
}
