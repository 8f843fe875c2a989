add_layer(wire DEPENDS haul_base)
