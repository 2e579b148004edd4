#include "rtp/formats/stills.h"

#include <fmt/core.h>

#include <future>

#include "media/packet.h"
#include "rtp/formats/black.h"
#include "rtp/formats/fields.h"
#include "rtp/formats/image.h"
#include "rtp/formats/jpeg_xs_picture.h"
#include "rtp/formats/payload.h"
#include "show/placing/load.h"
#include "show/setting.h"
#include "show/sources.h"

namespace framelock::rtp {
namespace {

constexpr std::ptrdiff_t kMostSideBySide = 8;

/// It is sent as it stands, for decoders that take only what one encoder makes.
Buffer checked_codestream(Buffer file, const VideoFormat& format) {
  const bool is_whole = file.size() > 2 && load<2>(file, file.size() - 2) == jpeg_xs::kEndOfCodestream;
  if (format.encoding != Encoding::kJpegXs || !is_whole ||
      !kJpegXsPayload.fits(format.field(), file, file.size()))
    throw std::invalid_argument(fmt::format("it is not one whole JPEG XS {} for {}",
                                            format.interlaced ? "field" : "picture", format.to_string()));
  return still_picture(format, std::move(file));
}

Buffer make_picture(const Still& still, const VideoFormat& format, std::size_t most_bytes) {
  if (still.name == kBlackStill) return black_picture(format);
  if (still.name == kBarsStill)
    return encode_image(colour_bars(format.width, format.height), format, most_bytes);
  const std::string text = still.bytes.empty() ? read_text_file(still.file) : "";
  const Buffer file = still.bytes.empty() ? Buffer(text.begin(), text.end()) : still.bytes;
  try {
    if (file.size() > 8 &&
        (load<2>(file, 0) == jpeg_xs::kStartOfCodestream || load<4>(file, 4) == jpeg_xs::kVideoSupportBox))
      return checked_codestream(file, format);
    return encode_image(decode_image(file, format.width, format.height), format, most_bytes);
  } catch (const std::invalid_argument& error) {
    throw InputError(fmt::format("{}: {}", still.file.string(), error.what()));
  }
}

GrainPtr grain_of(const Show& show, Bytes picture) {
  const auto pool = std::make_shared<SymbolPool>(symbol_bytes(show), 0, 4 * kMaxFrameBytes);
  return make_grain(pool, XXH32(picture.data(), picture.size(), 0), std::array{picture});
}

bool fits(const VideoFormat& format, const Grain& grain) {
  Buffer picture;
  grain.copy_to(picture);
  return !fields_of(format, picture).empty();
}

/// One picture, and the outputs that share it.
struct PictureToMake {
  const Still* still = nullptr;
  VideoFormat format;
  std::size_t most_bytes = 0;
  std::vector<Id> outputs;
  bool is_fallback = false;  ///< Of any of them.
};

std::vector<PictureToMake> pictures_of(const Show& show) {
  std::vector<PictureToMake> pictures;
  std::map<std::tuple<Id, std::string, std::size_t>, std::size_t> places;
  for (const auto& [id, output] : show.outputs) {
    for (const auto& [source, still] : show.stills) {
      if (!can_show_still(show, output, source)) continue;
      // The ways to the receivers have room for a camera's frames.
      const auto most_bytes =
          std::min(kMaxFrameBytes,
                   static_cast<std::size_t>(bytes_in(
                       camera_mbps(show, show.productions.at(output.production)), show.rate.period())));
      const VideoFormat format = output.format.value_or(VideoFormat{Encoding::kJpeg, 16, 16});
      const auto [place, is_new] =
          places.try_emplace({source, format.to_string(), most_bytes}, pictures.size());
      if (is_new) pictures.push_back({&still, format, most_bytes});
      pictures.at(place->second).outputs.push_back(id);
      pictures.at(place->second).is_fallback |= std::ranges::count(output.fallback.sources, source) > 0;
    }
  }
  std::ranges::stable_sort(pictures, {}, [](const PictureToMake& picture) { return picture.still->name; });
  return pictures;
}

void make(const Show& show, const PictureToMake& picture, const Stills& before, Stills& stills) {
  const Id source = picture.still->id;
  try {
    const GrainPtr made = grain_of(show, make_picture(*picture.still, picture.format, picture.most_bytes));
    for (const Id output : picture.outputs) stills.pictures[{output, source}] = made;
  } catch (const std::exception& error) {
    stills.faults[source] = error.what();
    for (const Id output : picture.outputs) {
      const GrainPtr* kept = lookup(before.pictures, std::pair(output, source));
      if (kept != nullptr && fits(picture.format, **kept)) stills.pictures[{output, source}] = *kept;
    }
  }
}

}  // namespace

Stills make_stills(const Show& show, const Stills& before, const StillsWanted& wanted) {
  Stills stills{.file = show.digest};
  for (std::vector<PictureToMake> left = pictures_of(show); !left.empty();) {
    const std::set<Id> soonest = wanted.soonest();
    const auto is_on_air = [&](const PictureToMake& picture) { return soonest.contains(picture.still->id); };
    std::ranges::stable_sort(left, std::greater(), [&](const PictureToMake& picture) {
      return std::pair(is_on_air(picture), picture.is_fallback);
    });
    // Outputs are waiting for those on air, so they are made side by side.
    const auto count = std::clamp<std::ptrdiff_t>(std::ranges::count_if(left, is_on_air), 1, kMostSideBySide);
    std::vector<std::future<Stills>> jobs;
    for (const PictureToMake& picture : std::span(left).first(count)) {
      jobs.push_back(std::async([&show, &picture, &before] {
        Stills made;
        make(show, picture, before, made);
        return made;
      }));
    }
    for (std::future<Stills>& job : jobs) {
      Stills made = job.get();
      stills.pictures.merge(made.pictures);
      stills.faults.merge(made.faults);
    }
    left.erase(left.begin(), left.begin() + count);
    wanted.take(stills);
  }
  return stills;
}

std::map<Id, GrainPtr> make_slates(const Show& show, Id receiver) {
  Stills stills;
  for (PictureToMake& picture : pictures_of(show)) {
    std::erase_if(picture.outputs, [&](Id id) {
      const Output& output = show.outputs.at(id);
      const Delivery* delivery = output.delivery_to(receiver);
      const auto is_still = [&](Id source) { return show.stills.contains(source); };
      const auto first = std::ranges::find_if(output.fallback.sources, is_still);
      return delivery == nullptr || delivery->rtp.empty() || first == output.fallback.sources.end() ||
             *first != picture.still->id;
    });
    if (!picture.outputs.empty()) make(show, picture, {}, stills);
  }
  std::map<Id, GrainPtr> slates;
  for (const auto& [key, picture] : stills.pictures) slates[key.first] = picture;
  return slates;
}

}  // namespace framelock::rtp
