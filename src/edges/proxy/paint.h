// Smooth shapes and lettering on a Tile.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "proxy/tile.h"

namespace framelock::proxy {

/// Y, Cb and Cr.
using Colour = std::array<std::uint8_t, 3>;
/// Each argument is from 0 to 1. Hue wraps.
Colour from_hsv(float hue, float saturation, float value);

struct Point {
  float x = 0;
  float y = 0;
};
using Stroke = std::vector<Point>;

/// How much of each pixel a shape covers. It is slow to make and quick to paint.
struct Stencil {
  int left = 0;
  int top = 0;
  int width = 0;
  int height = 0;
  Buffer cover;

  static Stencil box(int width, int height);
  /// What a round pen leaves along the strokes. A stroke of one point is a disc.
  static Stencil pen(const std::vector<Stroke>& strokes, float radius);
};

/// Paints the stencil with its origin at (x, y). What falls outside the tile is left out.
void paint(Tile& tile, const Stencil& stencil, int x, int y, Colour colour, float opacity = 1);

/// Capitals, digits and a few signs in one size, drawn with a pen so that no font need be installed.
class Lettering {
 public:
  explicit Lettering(int height);

  int width_of(std::string_view text) const;
  /// (x, y) is the top left. A character that it lacks is shown as a small box.
  void write(Tile& tile, std::string_view text, int x, int y, Colour colour);

 private:
  int advance(char character) const;
  const Stencil& glyph(char character);

  float unit_;
  std::map<char, Stencil> glyphs_;
};

}  // namespace framelock::proxy
